package io.lockstep.testing.simulator;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Maps;
import io.lockstep.testing.simulator.ClientHistory.CutRead;
import io.lockstep.testing.simulator.ClientHistory.KeyedTableRead;
import io.lockstep.testing.simulator.ClientHistory.WriteRecord;
import io.lockstep.testing.simulator.LogObserver.ShardPosition;
import io.lockstep.testing.simulator.SqlClient.Response;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** Checks a finished run against the promises, one method each. */
final class PromiseChecker {
    private final ClientHistory history;
    private final LogObserver log;
    private final CheckCounts checks;
    private final Set<Long> committedIds;
    /** In log order within each shard. */
    private final List<WriteRecord> committedWrites;

    /** Takes the content of {@code write_log} at the end of the run as {@code committedIds}. */
    PromiseChecker(ClientHistory history, LogObserver log, Set<Long> committedIds, CheckCounts checks) {
        this.checks = checks;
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
            Response response = record.response();
            if (!response.isOutcomeUnknown()) {
                checks.checkCondition(
                        response.isSuccess() ? PromiseCheck.P1 : PromiseCheck.REFUSED_WRITE,
                        response.isSuccess() == isCommitted(record),
                        "the final state contradicts the response to write %s at %s: %s",
                        record.write().writeId(),
                        getPosition(record),
                        response);
            }
        }
    }

    private void checkTokenReads() {
        for (CutRead read : history.cutReads) {
            PositionVector written = read.session().written();
            checks.checkCondition(
                    PromiseCheck.P2,
                    read.positions().covers(written),
                    "a read misses a write that its token or its mode covers, %s: %s",
                    written,
                    read);
        }
    }

    private void checkCommittedPrefix() {
        history.cutReads.stream()
                .filter(read -> !read.afterBuildStart())
                .forEach(read -> checkRows(PromiseCheck.P3, read));
    }

    private void checkMonotonicSessions() {
        for (CutRead read : history.cutReads) {
            PositionVector earlier = read.session().read();
            checks.checkCondition(
                    PromiseCheck.P4,
                    read.positions().covers(earlier),
                    "a read is older than an earlier read of the same session at %s: %s",
                    earlier,
                    read);
        }
    }

    private void checkWholeRebuilds() {
        history.cutReads.stream().filter(CutRead::afterBuildStart).forEach(read -> checkRows(PromiseCheck.P5, read));
    }

    private void checkCausalCuts() {
        for (PositionVector cut :
                history.cutReads.stream().map(CutRead::positions).distinct().toList()) {
            for (WriteRecord record : committedWrites) {
                ShardPosition position = getPosition(record);
                if (cut.covers(position)) {
                    checks.checkCondition(
                            PromiseCheck.P6,
                            cut.covers(record.session().written())
                                    && cut.covers(record.session().read()),
                            "a cut has a write without the earlier operations of its session: %s, %s, %s",
                            cut,
                            position,
                            record.session());
                    Long productId = record.write().referencedProductId();
                    checks.checkCondition(
                            PromiseCheck.P6,
                            productId == null
                                    || (committedIds.contains(productId) && cut.covers(log.findPosition(productId))),
                            "a cut has an order without the product that it references: %s, %s, %s",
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
            checks.checkCondition(
                    PromiseCheck.KEYED_TABLE_READ, matched, "a keyed table read is not linearizable: %s", read);
        }
    }

    private void checkLinearizableReferenceChecks() {
        Map<Long, WriteRecord> writesById =
                Maps.uniqueIndex(history.writes, record -> record.write().writeId());
        for (WriteRecord order : history.writes) {
            WriteRecord product = writesById.get(order.write().referencedProductId());
            if (product != null && isAcknowledgedBefore(product, order.startNanos())) {
                checks.checkCondition(
                        PromiseCheck.REFERENCE_CHECK,
                        !"23503".equals(order.response().sqlState()),
                        "a reference check missed acknowledged product %s: %s",
                        product.write().writeId(),
                        order.response());
            }
        }
    }

    private void checkRows(PromiseCheck promise, CutRead read) {
        String difference = read.query().describeDifference(computeModel(read.positions()::covers), read.rows());
        checks.checkCondition(
                promise,
                difference.isEmpty(),
                "the rows of a read differ from its query over the log prefixes: %s: %s",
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
