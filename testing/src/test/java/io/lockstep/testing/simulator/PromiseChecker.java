package io.lockstep.testing.simulator;

import static com.google.common.base.Preconditions.checkState;

import io.lockstep.testing.simulator.ClientHistory.CutRead;
import io.lockstep.testing.simulator.ClientHistory.KeyedTableRead;
import io.lockstep.testing.simulator.ClientHistory.WriteRecord;
import io.lockstep.testing.simulator.LogObserver.ShardPosition;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** Checks a finished run against the promises, one method each. */
final class PromiseChecker {
    private final ClientHistory history;
    private final LogObserver log;
    private final Set<Long> committedIds;
    /** In log order within each shard. */
    private final List<WriteRecord> committedWrites;

    /** Takes the content of {@code write_log} at the end of the run as {@code committedIds}. */
    PromiseChecker(ClientHistory history, LogObserver log, Set<Long> committedIds) {
        this.history = history;
        this.log = log;
        this.committedIds = committedIds;
        committedIds.forEach(id -> checkState(log.findPosition(id) != null, "P1: write %s was never replicated", id));
        this.committedWrites = history.writes.stream()
                .filter(this::isCommitted)
                .sorted(Comparator.comparingLong(record -> getPosition(record).index()))
                .toList();
    }

    void checkAllPromises() {
        checkDurability();
        checkTokenReads();
        checkMonotonicSessions();
        checkCausalCuts();
        checkCommittedPrefix();
        checkWholeRebuilds();
        checkLinearizableTableReads();
        checkLinearizableReferenceChecks();
    }

    ShopModel computeFinalModel() {
        return computeModel(_ -> true);
    }

    private void checkDurability() {
        for (WriteRecord record : history.writes) {
            checkState(
                    record.isOutcomeUnknown() || record.response().isSuccess() == isCommitted(record),
                    "P1: the final state contradicts the response to write %s at %s: %s",
                    record.write().writeId(),
                    getPosition(record),
                    record.response());
        }
    }

    private void checkTokenReads() {
        for (CutRead read : history.cutReads) {
            PositionVector written = read.session().written();
            checkState(
                    read.positions().covers(written),
                    "P2: a read misses a write that its token or its mode covers, %s: %s",
                    written,
                    read);
        }
    }

    private void checkCommittedPrefix() {
        history.cutReads.stream().filter(read -> !read.afterBuildStart()).forEach(read -> checkRows("P3", read));
    }

    private void checkMonotonicSessions() {
        for (CutRead read : history.cutReads) {
            PositionVector earlier = read.session().read();
            checkState(
                    read.positions().covers(earlier),
                    "P4: a read is older than an earlier read of the same session at %s: %s",
                    earlier,
                    read);
        }
    }

    private void checkWholeRebuilds() {
        history.cutReads.stream().filter(CutRead::afterBuildStart).forEach(read -> checkRows("P5", read));
    }

    private void checkCausalCuts() {
        for (PositionVector cut :
                history.cutReads.stream().map(CutRead::positions).distinct().toList()) {
            for (WriteRecord record : committedWrites) {
                ShardPosition position = getPosition(record);
                if (cut.covers(position)) {
                    checkState(
                            cut.covers(record.session().written())
                                    && cut.covers(record.session().read()),
                            "P6: a cut has a write without the earlier operations of its session: %s, %s, %s",
                            cut,
                            position,
                            record.session());
                    Long productId = record.write().referencedProductId();
                    checkState(
                            productId == null
                                    || (committedIds.contains(productId) && cut.covers(log.findPosition(productId))),
                            "P6: a cut has an order without the product that it references: %s, %s, %s",
                            cut,
                            position,
                            productId);
                }
            }
        }
    }

    /** The rows must be those after some prefix of the key's writes that includes all acknowledged before the read. */
    private void checkLinearizableTableReads() {
        for (KeyedTableRead read : history.keyedTableReads) {
            ShopModel model = new ShopModel();
            boolean matched = read.rows().isEmpty();
            for (WriteRecord record : committedWrites) {
                if (record.write().shardKey() == read.query().key() && record.startNanos() < read.endNanos()) {
                    record.write().effect().accept(model);
                    matched &= !isAcknowledgedBefore(record, read.startNanos());
                    matched = matched
                            || read.query()
                                    .describeDifference(model, read.rows())
                                    .isEmpty();
                }
            }
            checkState(matched, "a keyed table read is not linearizable: %s", read);
        }
    }

    private void checkLinearizableReferenceChecks() {
        for (WriteRecord refused : history.writes) {
            if ("23503".equals(refused.response().sqlState())) {
                long productId = refused.write().referencedProductId();
                checkState(
                        committedWrites.stream()
                                .noneMatch(record -> record.write().writeId() == productId
                                        && isAcknowledgedBefore(record, refused.startNanos())),
                        "a reference check missed acknowledged product %s: %s",
                        productId,
                        refused.response());
            }
        }
    }

    private void checkRows(String promise, CutRead read) {
        String difference = read.query().describeDifference(computeModel(read.positions()::covers), read.rows());
        checkState(
                difference.isEmpty(),
                "%s: the rows of a read differ from its query over the log prefixes: %s: %s",
                promise,
                read,
                difference);
    }

    private ShopModel computeModel(Predicate<ShardPosition> isIncluded) {
        ShopModel model = new ShopModel();
        for (WriteRecord record : committedWrites) {
            if (isIncluded.test(getPosition(record))) {
                record.write().effect().accept(model);
            }
        }
        return model;
    }

    private static boolean isAcknowledgedBefore(WriteRecord record, long timeNanos) {
        return record.response().isSuccess() && record.endNanos() < timeNanos;
    }

    private boolean isCommitted(WriteRecord record) {
        return committedIds.contains(record.write().writeId());
    }

    private ShardPosition getPosition(WriteRecord record) {
        return log.findPosition(record.write().writeId());
    }
}
