package io.lockstep.controller.state;

import io.lockstep.protocol.cluster.AuditRecord;
import io.lockstep.protocol.cluster.Role;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.CatalogChange;
import io.lockstep.sql.catalog.ChangePreconditions;
import io.lockstep.sql.catalog.Table;
import io.lockstep.sql.catalog.TableLock;
import io.lockstep.sql.catalog.UndoValidator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** A piece of replicated state that only the controller needs. */
public sealed interface ControllerRecord {
    /** Identifies this record among those of its class. */
    Object key();

    /**
     * The result of a recent command, for deduplication.
     *
     * @param shardCatalogVersion null unless {@code value} is the cut of a schema change; then the catalog version that
     *     every shard must have committed before the response
     */
    record Outcome(
            UUID key,
            long value,
            @Nullable SqlError error,
            @Nullable Long shardCatalogVersion) implements ControllerRecord {}

    /**
     * A sender of commands, in one process of a node. The two halves of its request ids are {@code key} and a rising sequence number.
     *
     * @param maxEvictedSequence the highest sequence number whose {@link Outcome} has been evicted
     */
    record CommandClient(Long key, int nodeId, long incarnation, long maxEvictedSequence) implements ControllerRecord {}

    /**
     * A schema change or rebuild that waits for its hidden dataflows.
     *
     * @param key the request id
     * @param firstObjectId the first of the catalog ids reserved for {@code change}
     * @param rebuiltIndexIds indexes to rebuild even though their definition is unchanged
     * @param preconditions what must hold until {@code change} takes effect
     */
    record Build(
            UUID key,
            @Nullable CatalogChange change,
            int firstObjectId,
            List<Integer> rebuiltIndexIds,
            List<Long> dataflowIds,
            int restartCount,
            @Nullable ChangePreconditions preconditions)
            implements ControllerRecord {
        /** Applies the change with its reserved ids, so that its objects keep them however often it is planned. */
        public Catalog applyTo(Catalog catalog) {
            if (change == null) {
                return catalog.withVersion(catalog.version() + 1);
            }
            Catalog changed;
            try {
                changed = applyChange(catalog, change);
            } catch (SqlException e) {
                throw failsOnUncommittedChanges(catalog, change) ? new SqlException(TableLock.CONFLICT) : e;
            }
            if (!isResolution()) {
                UndoValidator.validate(catalog, change, changed);
            }
            return changed.reserveIds(Math.max(0, catalog.nextId() - changed.nextId()));
        }

        private Catalog applyChange(Catalog catalog, CatalogChange applied) {
            if (preconditions != null) {
                preconditions.checkCatalog(catalog);
            }
            return catalog.reserveIds(firstObjectId - catalog.nextId()).apply(applied);
        }

        /** Returns whether {@code failed} would succeed after a rollback of the other open transactions. */
        private boolean failsOnUncommittedChanges(Catalog catalog, CatalogChange failed) {
            List<TableLock> locks = catalog.tableLocks().stream()
                    .filter(lock -> lock.undo() != null && !UndoValidator.isOwnedBy(failed, lock.ownerId()))
                    .toList();
            try {
                var _ = applyChange(catalog.revertProvisional(locks), failed);
                return true;
            } catch (SqlException _) {
                return false;
            }
        }

        /** Returns whether the change takes back an earlier one. */
        public boolean isRollback() {
            return change instanceof CatalogChange.RevertProvisional || change instanceof CatalogChange.Undo;
        }

        /** Returns whether the change only records the outcome of a transaction, which no limit may refuse. */
        public boolean isResolution() {
            return change instanceof CatalogChange.ConfirmProvisional
                    || (change instanceof CatalogChange.PrepareProvisional preparation
                            && preparation.commitPoint() == null);
        }

        public Build withPreconditions(ChangePreconditions newPreconditions) {
            return new Build(key, change, firstObjectId, rebuiltIndexIds, dataflowIds, restartCount, newPreconditions);
        }

        public Build withDataflows(List<Long> ids, int newRestartCount) {
            return new Build(key, change, firstObjectId, rebuiltIndexIds, ids, newRestartCount, preconditions);
        }
    }

    /**
     * Stored only by feature version 1: a schema change, with request id {@code key}, whose new constraints {@code owner}
     * was still checking. The catalogs need to hold only the relations that it changes.
     */
    record TentativeChange(UUID key, Session owner, Catalog before, Catalog after) implements ControllerRecord {
        /** Returns the owner of the table lock that the change has taken, if it has taken one. */
        public @Nullable UUID findLockOwnerId() {
            return after.tableLocks().size() > before.tableLocks().size()
                    ? after.tableLocks().getLast().ownerId()
                    : null;
        }

        public boolean altersTable(int tableId) {
            Table original = before.findTable(tableId);
            Table changed = after.findTable(tableId);
            return original != null && changed != null && original.revision() != changed.revision();
        }
    }

    /** The next unused value of the sequence with the counter id {@code key}, or of {@link #DATAFLOW_IDS}. */
    record Counter(Integer key, long nextValue) implements ControllerRecord {
        public static final int DATAFLOW_IDS = 0;

        /** Counts the {@code setval} calls that have moved any sequence back. */
        public static final int SEQUENCE_RESETS = -1;
    }

    record AdvisoryLock(Session owner, String name, boolean shared) implements ControllerRecord {
        @Override
        public Object key() {
            return this;
        }
    }

    /** The change feed with dataflow id {@code key}. It {@code isResumable} once a subscriber may have completed a cut of it. */
    record ChangeFeed(Long key, List<Integer> relationIds, List<Session> subscribers, boolean isResumable)
            implements ControllerRecord {
        public ChangeFeed {
            // Absent from the feeds that earlier releases stored.
            relationIds = Objects.requireNonNullElse(relationIds, List.of());
            subscribers = Objects.requireNonNullElse(subscribers, List.of());
        }
    }

    record Audit(AuditRecord key) implements ControllerRecord {}

    /** The nodes, by partition, on which all dataflows should run the role {@code key}. */
    record Layout(Role key, List<List<Integer>> nodeIds) implements ControllerRecord {}

    /**
     * The voters that each shard should have. They are planned again only when {@code hosts} or {@code replicationFactor} is outdated.
     *
     * @param hosts the zone of each node that should have shard replicas, by node id
     */
    record ShardLayout(Map<Integer, String> hosts, int replicationFactor, List<List<Integer>> nodeIds)
            implements ControllerRecord {
        @Override
        public Object key() {
            return Role.SHARD;
        }
    }

    /** A client session of one gateway process. */
    record Session(int nodeId, long incarnation, long sessionId) {}
}
