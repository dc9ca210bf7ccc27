package io.lockstep.testing.ddl;

import com.google.common.base.Splitter;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.lockstep.testing.ddl.Step.Kind;
import io.lockstep.testing.simulator.CheckCounts;
import io.lockstep.testing.simulator.feature.Outcome;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.stream.LongStream;

/**
 * Records transactions and reads, and checks that each transaction shows whole or not at all. Every transaction inserts its
 * id into a journal table, so the final journal decides the unknown outcomes. Thread-safe.
 */
final class DdlHistory {
    private final CheckCounts checks;
    private final List<Transaction> transactions = new ArrayList<>();
    private final ListMultimap<Step, Transaction> transactionsByStep = ArrayListMultimap.create();
    private final List<Runnable> deferredChecks = new ArrayList<>();
    private Set<Long> committedIds;
    private long time;

    /** The transactions that one read must and may reflect. The predicates run once all outcomes are known. */
    record Visibility(DdlCheck check, Predicate<Transaction> isRequired, Predicate<Transaction> isAllowed) {
        static Visibility fromJournal(DdlCheck check, Set<Long> ids) {
            Predicate<Transaction> isInJournal = transaction -> ids.contains(transaction.id);
            return new Visibility(check, isInJournal, isInJournal);
        }
    }

    /** Transaction 0 made the first filling of each price table. */
    DdlHistory(CheckCounts checks) {
        this.checks = checks;
        Transaction first = startTransaction(_ -> LongStream.range(0, Step.PRICE_TABLE_COUNT)
                .mapToObj(table -> new Step(Kind.REFILL, table))
                .toList());
        recordCommitRequest(first);
        recordOutcome(first, Outcome.COMMITTED);
    }

    synchronized long advanceClock() {
        return ++time;
    }

    synchronized Transaction startTransaction(LongFunction<List<Step>> stepsById) {
        Transaction transaction =
                new Transaction(transactions.size(), stepsById.apply(transactions.size()), advanceClock());
        transactions.add(transaction);
        transaction.steps.forEach(step -> transactionsByStep.put(step, transaction));
        return transaction;
    }

    void recordCommitRequest(Transaction transaction) {
        transaction.commitRequestTime = advanceClock();
    }

    void recordOutcome(Transaction transaction, Outcome outcome) {
        transaction.outcome = outcome;
        if (outcome == Outcome.COMMITTED) {
            transaction.endTime = advanceClock();
        }
    }

    synchronized boolean isAcknowledged(long id) {
        return transactions.get((int) id).outcome == Outcome.COMMITTED;
    }

    /** Returns the steps of {@code kind} of all transactions, oldest first. */
    synchronized List<Step> listSteps(Kind kind) {
        return transactions.stream()
                .flatMap(transaction -> transaction.steps.stream())
                .filter(step -> step.kind() == kind)
                .toList();
    }

    /** Returns what a {@code 'latest'} read sees that began at {@code startTime} and has just returned. */
    Visibility getVisibilitySince(DdlCheck check, long startTime) {
        long endTime = advanceClock();
        return new Visibility(
                check,
                transaction -> transaction.endTime < startTime,
                transaction -> transaction.commitRequestTime < endTime && isCommitted(transaction));
    }

    synchronized void recordJournal(Visibility visibility, Set<Long> ids) {
        deferredChecks.add(() -> checkWriters(visibility, "the journal", transactions, ids));
    }

    /** Records whether the object of {@code creation} existed. */
    synchronized void recordObject(Visibility visibility, Step creation, boolean exists) {
        deferredChecks.add(() -> {
            Transaction creator = transactions.get((int) creation.target());
            List<Transaction> droppers =
                    transactionsByStep.get(new Step(creation.kind().getInverse(), creator.id));
            boolean isRight = exists
                    ? visibility.isAllowed.test(creator) && droppers.stream().noneMatch(visibility.isRequired)
                    : !visibility.isRequired.test(creator) || droppers.stream().anyMatch(visibility.isAllowed);
            checks.checkCondition(
                    visibility.check,
                    isRight,
                    "%s %s after %s and the drops %s",
                    creation.getName(),
                    exists ? "exists" : "is missing",
                    creator,
                    droppers);
        });
    }

    /** Records the ids in the rows of the table of {@code creation}. */
    synchronized void recordTable(Visibility visibility, Step creation, Set<Long> ids) {
        deferredChecks.add(() -> {
            checks.checkCondition(
                    visibility.check,
                    ids.contains(creation.target()),
                    "%s lacks the row of its creator",
                    creation.getName());
            List<Transaction> writers = transactionsByStep.get(new Step(Kind.INSERT_ROW, creation.target()));
            checkWriters(visibility, creation.getName(), writers, ids);
        });
    }

    /** Records the {@code id,writer} rows of a price table. A filling has positive ids, and a single row a negative one. */
    synchronized void recordPrices(Visibility visibility, long table, List<String> rows) {
        deferredChecks.add(() -> {
            List<Long> fillingIds = listWriterIds(rows, row -> !row.startsWith("-"));
            checks.checkCondition(
                    visibility.check,
                    !fillingIds.isEmpty()
                            && fillingIds.equals(Collections.nCopies(Step.FILLING_ROW_COUNT, fillingIds.getFirst())),
                    "no whole filling is in price table %s: %s",
                    table,
                    rows);
            Transaction refill = transactions.get(fillingIds.getFirst().intValue());
            checks.checkCondition(
                    visibility.check, visibility.isAllowed.test(refill), "a read saw the filling of %s", refill);
            for (Transaction other : transactionsByStep.get(new Step(Kind.REFILL, table))) {
                if (visibility.isRequired.test(other) && other.startTime > refill.endTime) {
                    checks.checkCondition(visibility.check, false, "the older %s hides %s", refill, other);
                }
            }
            checkWriters(
                    new Visibility(
                            visibility.check,
                            visibility.isRequired.and(writer -> writer.startTime > refill.endTime),
                            visibility.isAllowed.and(writer -> writer.endTime > refill.startTime)),
                    "the filling of " + refill,
                    transactionsByStep.get(new Step(Kind.INSERT_PRICE, table)),
                    Set.copyOf(listWriterIds(rows, row -> row.startsWith("-"))));
        });
    }

    /** Checks everything that was recorded. No transaction may still commit. */
    synchronized void checkAll(Set<Long> finalJournalIds) {
        committedIds = finalJournalIds;
        transactions.forEach(this::checkOutcome);
        transactions.stream()
                .filter(this::isCommitted)
                .forEach(transaction -> transaction.steps.forEach(step -> checkCommittedStep(transaction, step)));
        deferredChecks.forEach(Runnable::run);
    }

    private void checkOutcome(Transaction transaction) {
        DdlCheck check = !transaction.hasDdl()
                ? DdlCheck.WRITE_OUTCOME
                : switch (transaction.outcome) {
                    case COMMITTED -> DdlCheck.COMMITTED_DDL;
                    case NOT_COMMITTED -> DdlCheck.ROLLED_BACK_DDL;
                    case UNKNOWN -> DdlCheck.INTERRUPTED_DDL;
                };
        boolean isCommitted = isCommitted(transaction);
        checks.checkCondition(
                check,
                transaction.outcome != (isCommitted ? Outcome.NOT_COMMITTED : Outcome.COMMITTED),
                "the journal %s %s",
                isCommitted ? "has" : "lacks",
                transaction);
    }

    private void checkCommittedStep(Transaction transaction, Step step) {
        if (step.kind().getPrerequisite() != null) {
            Transaction creator = transactions.get((int) step.target());
            checks.checkCondition(
                    DdlCheck.DEPENDENCY, isCommitted(creator), "the object of %s was used by %s", creator, transaction);
        }
        if (step.kind() == Kind.VIOLATE_CHECK) {
            Transaction creator = transactions.get((int) step.target());
            boolean isDropped = transactionsByStep.get(new Step(Kind.DROP_CHECK, creator.id)).stream()
                    .anyMatch(dropper -> isCommitted(dropper) && dropper.startTime < transaction.endTime);
            checks.checkCondition(
                    DdlCheck.CONSTRAINT,
                    !isCommitted(creator) || isDropped,
                    "the check of %s was violated by %s",
                    creator,
                    transaction);
        }
    }

    private void checkWriters(Visibility visibility, String subject, List<Transaction> writers, Set<Long> ids) {
        List<Transaction> missing = writers.stream()
                .filter(writer -> !ids.contains(writer.id) && visibility.isRequired.test(writer))
                .toList();
        List<Transaction> extra = writers.stream()
                .filter(writer -> ids.contains(writer.id) && !visibility.isAllowed.test(writer))
                .toList();
        checks.checkCondition(
                visibility.check,
                missing.isEmpty() && extra.isEmpty(),
                "%s rows are missing and %s are extra in %s: %s, %s",
                missing.size(),
                extra.size(),
                subject,
                missing,
                extra);
    }

    private boolean isCommitted(Transaction transaction) {
        return committedIds.contains(transaction.id);
    }

    private static List<Long> listWriterIds(List<String> rows, Predicate<String> filter) {
        return rows.stream()
                .filter(filter)
                .map(row -> Long.valueOf(Splitter.on(',').splitToList(row).getLast()))
                .toList();
    }
}
