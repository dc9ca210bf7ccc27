package io.lockstep.testing.simulator.feature;

import com.google.common.base.Splitter;
import com.google.common.collect.Maps;
import io.lockstep.testing.simulator.CheckCounts;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** The transfers that clients have attempted, and what any read of their accounts and postings may show. */
final class TransferModel {
    static final int ACCOUNT_COUNT = 10;
    static final long INITIAL_BALANCE = 40;

    static final class Transfer {
        final long id;

        /** The amounts add up to 0. */
        final Map<Long, Long> amountsByAccount = new LinkedHashMap<>();

        Outcome outcome = Outcome.UNKNOWN;
        boolean isInterrupted;

        /** {@code shard:index} of the commit entry, if the client has learned it. */
        String commitPosition;

        Transfer(long id) {
            this.id = id;
        }

        @Override
        public String toString() {
            return "transfer " + id + " " + amountsByAccount + " (" + outcome + ")";
        }
    }

    private record CutRead(List<Long> positions, Set<Long> transferIds) {}

    private final CheckCounts checks;
    private final List<Transfer> transfers = new ArrayList<>();
    private final List<CutRead> cutReads = new ArrayList<>();

    /** The transfers that were acknowledged, or that a read has shown. */
    private final Set<Long> knownIds = new TreeSet<>();

    TransferModel(CheckCounts checks) {
        this.checks = checks;
    }

    Transfer addTransfer() {
        transfers.add(new Transfer(transfers.size()));
        return transfers.getLast();
    }

    void recordOutcome(Transfer transfer, Outcome outcome) {
        transfer.outcome = outcome;
        if (outcome == Outcome.COMMITTED) {
            knownIds.add(transfer.id);
        }
    }

    /** Returns the transfers that a linearizable read must show if it starts now. */
    Set<Long> copyKnownIds() {
        return new TreeSet<>(knownIds);
    }

    Set<Long> listAcknowledgedIds() {
        return transfers.stream()
                .filter(transfer -> transfer.outcome == Outcome.COMMITTED)
                .map(transfer -> transfer.id)
                .collect(Collectors.toSet());
    }

    void recordCutRead(String positions, Set<Long> transferIds) {
        cutReads.add(new CutRead(
                Splitter.on(',').splitToStream(positions).map(Long::valueOf).toList(), transferIds));
    }

    /**
     * Checks a read of all accounts and postings under {@code accountIds} at one instant, and returns its transfers.
     *
     * @param rows each {@code account,transfer,amount}, with a transfer of -1 for the balance
     */
    Set<Long> checkRows(
            TransferCheck check, Collection<Long> accountIds, Iterable<String> rows, Set<Long> requiredIds) {
        Map<Long, Long> balances = new TreeMap<>();
        Map<Long, Map<Long, Long>> amountsByTransfer = new TreeMap<>();
        for (String row : rows) {
            long transferId = Workload.parseColumn(row, 1);
            Map<Long, Long> values =
                    transferId < 0 ? balances : amountsByTransfer.computeIfAbsent(transferId, _ -> new TreeMap<>());
            Long previous = values.put(Workload.parseColumn(row, 0), Workload.parseColumn(row, 2));
            if (previous != null) {
                checks.checkCondition(check, false, "row %s has a second version with %s", row, previous);
            }
        }
        Map<Long, Long> expectedBalances = new TreeMap<>(Maps.toMap(accountIds, _ -> INITIAL_BALANCE));
        for (Transfer transfer : transfers) {
            Map<Long, Long> amounts = amountsByTransfer.getOrDefault(transfer.id, Map.of());
            if (!amounts.isEmpty() || requiredIds.contains(transfer.id)) {
                if (transfer.outcome == Outcome.NOT_COMMITTED
                        || !amounts.equals(Maps.filterKeys(transfer.amountsByAccount, accountIds::contains))) {
                    checks.checkCondition(
                            check, false, "a read of accounts %s has %s of %s", accountIds, amounts, transfer);
                }
                amounts.forEach((account, amount) -> expectedBalances.merge(account, amount, Long::sum));
            }
        }
        checks.checkEqual(
                check, "the balances after " + amountsByTransfer.size() + " transfers", balances, expectedBalances);
        knownIds.addAll(amountsByTransfer.keySet());
        return amountsByTransfer.keySet();
    }

    void checkFinalState(Set<Long> committedIds) {
        for (Transfer transfer : transfers) {
            checks.checkCondition(
                    transfer.isInterrupted ? TransferCheck.INTERRUPTED_TRANSFER : TransferCheck.TRANSFER_OUTCOME,
                    transfer.outcome
                            .listPossibleStates(false, List.of(), true)
                            .contains(committedIds.contains(transfer.id)),
                    "the final state contradicts %s",
                    transfer);
            if (transfer.commitPosition != null) {
                checkCommitPoint(transfer);
            }
        }
    }

    /** A cut has a transaction exactly if it covers the commit entry. */
    private void checkCommitPoint(Transfer transfer) {
        List<String> position = Splitter.on(':').splitToList(transfer.commitPosition);
        int shardId = Integer.parseInt(position.getFirst());
        long index = Long.parseLong(position.getLast());
        CutRead contradiction = cutReads.stream()
                .filter(read -> read.transferIds.contains(transfer.id) != (read.positions.get(shardId) >= index))
                .findFirst()
                .orElse(null);
        checks.checkCondition(
                TransferCheck.TRANSFER_COMMIT_POINT,
                contradiction == null,
                "%s at %s contradicts %s",
                transfer,
                position,
                contradiction);
    }
}
