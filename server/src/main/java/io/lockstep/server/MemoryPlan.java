package io.lockstep.server;

import static com.google.common.base.Preconditions.checkArgument;

import io.lockstep.protocol.cluster.Role;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Divides the memory limit of a node process among the roles, socket buffers, the state stores and the JVM itself. */
public record MemoryPlan(long processBytes, List<Role> roles) {
    private static final long MIN_PROCESS_BYTES = 512L << 20;
    private static final long MIN_JVM_OVERHEAD_BYTES = 240L << 20;
    private static final long MAX_JVM_OVERHEAD_BYTES = 400L << 20;
    private static final long MIN_RESERVE_BYTES = 24L << 20;

    /** Room for the collector, and for one statement and one transaction at the size limits. */
    private static final long TARGET_UNASSIGNED_BYTES = 256L << 20;

    /** G1's pauses exceed the latency limits, but ZGC stalls in a small, full heap; see journal/design/tail-latency.md. */
    private static final long MIN_ZGC_PROCESS_BYTES = 6L << 30;

    private static final long INITIAL_ZGC_HEAP_MEBIBYTES = 64;
    /** What survives one young collection is mostly a cache entry, which further ones would only copy again. */
    private static final String TENURING_OPTION = "-XX:MaxTenuringThreshold=1";

    /** Otherwise malloc keeps over 100 MB that RocksDB and the compiler have freed, which a small node cannot spare. */
    private static final String TRIM_OPTION = "-XX:TrimNativeHeapInterval=2000";

    /** Beyond this size, a node with views gives them three quarters of what would go to pools that do not cache data. */
    private static final long MAX_PROPORTIONAL_PROCESS_BYTES = 8L << 30;

    /** The memory pools of a node. Metrics and error messages name them in lower case. */
    public enum Pool {
        COMPUTATIONS(null),
        LARGE_ARRAYS(null),
        OPEN_TRANSACTIONS(null),
        SESSIONS(null),
        WIDE_ROWS(null),
        WRITE_SETS(null),
        PROJECTOR_CUTS(Role.PROJECTOR),
        PROJECTOR_ENTRIES(Role.PROJECTOR),
        PROJECTOR_MERGED_CHANGES(Role.PROJECTOR),
        PROJECTOR_SCAN_PAGES(Role.PROJECTOR),
        PROJECTOR_SPILLED_PAGES(Role.PROJECTOR),
        PROJECTOR_WIDE_SCAN_PAGES(Role.PROJECTOR),
        QUERY_OPERATORS(Role.GATEWAY),
        QUERY_SCAN_PAGES(Role.GATEWAY);

        private final @Nullable Role role;

        Pool(@Nullable Role role) {
            this.role = role;
        }

        /** Returns the role whose budget includes this pool, or null if it draws on {@link Shares#reserveBytes}. */
        public @Nullable Role role() {
            return role;
        }
    }

    /**
     * Divides {@code totalBytes} between the views, which are in native memory, and the heap.
     *
     * @param dataBytes sizes the caches of shards, projectors and the log, which gain from any amount of memory
     * @param workBytes sizes all other pools, whose need follows the requests. The views get what they leave.
     */
    public record Shares(long totalBytes, long dataBytes, long workBytes, List<Role> roles) {
        /** What the views' surplus sets aside on the heap, for the metadata of cached and evicted blocks. */
        private static final int SURPLUS_BYTES_PER_METADATA_BYTE = 8;

        /** Sizes everything in proportion to {@code totalBytes}. */
        public Shares(long totalBytes, List<Role> roles) {
            this(totalBytes, totalBytes, totalBytes, roles);
        }

        /** Returns what {@code role} may keep. The rest is for the shared log, the audit, the reserve and the collector. */
        public long getBudget(Role role) {
            int totalWeight = Stream.concat(roles.stream(), Stream.of(role, Role.GATEWAY))
                    .distinct()
                    .mapToInt(Shares::getWeight)
                    .sum();
            long baseBytes = role == Role.SHARD || role == Role.PROJECTOR ? dataBytes : workBytes;
            // Views need no room for the collector.
            return baseBytes * (roles.contains(Role.VIEW) ? 67 : 60) / 100 * getWeight(role) / totalWeight;
        }

        public long heapBytes() {
            return totalBytes - (roles.contains(Role.VIEW) ? viewCacheBytes() : 0);
        }

        /** Returns the heap of a node of {@link #workBytes}, by which the pools of requests and the socket buffers are sized. */
        public long workHeapBytes() {
            return getWorkShares().heapBytes();
        }

        /** Returns the part of the view role's budget for frames, checkpoints and wide reads, which are on the heap. */
        public long viewHeapBytes() {
            long budgetBytes = getBudget(Role.VIEW);
            return Math.min(Math.clamp(budgetBytes / 8, 64L << 20, 1L << 30), budgetBytes / 4);
        }

        /** Returns the views' native memory. */
        public long viewCacheBytes() {
            return getWorkShares().computeProportionalCacheBytes()
                    + computeSurplusBytes()
                    - addCollectorRoom(viewMetadataBytes());
        }

        /** Returns the heap for the metadata of blocks. Any more is subtracted from {@link #viewCacheBytes}. */
        public long viewMetadataBytes() {
            return computeSurplusBytes() / SURPLUS_BYTES_PER_METADATA_BYTE;
        }

        /** Returns the most that directories and the metadata of blocks may take. The metadata may use the reserve too. */
        public long viewUnevictableBytes() {
            Shares proportional = new Shares(dataBytes, roles);
            return (proportional.viewCacheBytes() + proportional.viewHeapBytes()) * 2 / 5;
        }

        /** Returns the heap that the roles, the shared log and the audit may keep for their caches and queues. */
        public long assignedHeapBytes() {
            return replicationBytes() + auditBytes() + viewMetadataBytes() + sumRoleHeapBytes();
        }

        private long sumRoleHeapBytes() {
            return Stream.concat(roles.stream(), Stream.of(Role.GATEWAY))
                    .distinct()
                    .mapToLong(role -> role == Role.VIEW ? viewHeapBytes() : getBudget(role))
                    .sum();
        }

        /**
         * Returns the heap for large statements, values and transactions. A small node could not set aside the largest one
         * of each kind, so their pools share it.
         */
        public long reserveBytes() {
            return Math.max(MIN_RESERVE_BYTES, heapBytes() - collectorBytes() - assignedHeapBytes());
        }

        /** Returns the heap that stays free even when every cache and pool is full. */
        public long collectorBytes() {
            return heapBytes() / 10;
        }

        /** Returns the part of the heap for the shared log's cache and index. */
        public long replicationBytes() {
            return (roles.contains(Role.SHARD) ? dataBytes : workBytes) * 6 / 100;
        }

        public long auditBytes() {
            return workBytes * 7 / 100;
        }

        public long getCapacityBytes(Pool pool) {
            return switch (pool) {
                case SESSIONS -> Math.max(workHeapBytes() / 6, 32L << 20);
                case WIDE_ROWS -> Math.max(workHeapBytes() / 9, 16L << 20);
                case COMPUTATIONS -> Math.min(workHeapBytes() * 2 / 9, reserveBytes());
                case LARGE_ARRAYS, OPEN_TRANSACTIONS, WRITE_SETS -> workHeapBytes() / 5;
                case PROJECTOR_CUTS -> getBudget(Role.PROJECTOR) / 4;
                case PROJECTOR_SCAN_PAGES -> getBudget(Role.PROJECTOR) / 8;
                case PROJECTOR_ENTRIES, PROJECTOR_MERGED_CHANGES, PROJECTOR_SPILLED_PAGES, PROJECTOR_WIDE_SCAN_PAGES ->
                    getBudget(Role.PROJECTOR) / 16;
                case QUERY_SCAN_PAGES -> getBudget(Role.GATEWAY) / 4;
                case QUERY_OPERATORS -> getBudget(Role.GATEWAY) / 2;
            };
        }

        private Shares getWorkShares() {
            return new Shares(workBytes, roles);
        }

        /** On a small node, up to a third of the views' native memory goes to the reserve instead. */
        private long computeProportionalCacheBytes() {
            long cacheBytes = getBudget(Role.VIEW) - viewHeapBytes();
            long unassignedBytes = totalBytes - cacheBytes - assignedHeapBytes();
            return cacheBytes - Math.clamp(TARGET_UNASSIGNED_BYTES - unassignedBytes, 0, cacheBytes / 3);
        }

        /** Returns what is left beyond {@link #workBytes} once the other caches have grown. */
        private long computeSurplusBytes() {
            Shares work = getWorkShares();
            long grownBytes =
                    replicationBytes() + sumRoleHeapBytes() - work.replicationBytes() - work.sumRoleHeapBytes();
            return totalBytes - workBytes - addCollectorRoom(grownBytes);
        }

        private static long addCollectorRoom(long liveBytes) {
            return liveBytes * 4 / 3;
        }

        private static int getWeight(Role role) {
            return switch (role) {
                case CONTROLLER -> 2;
                case SHARD -> 18;
                case PROJECTOR -> 15;
                case VIEW -> 70;
                case GATEWAY -> 10;
            };
        }
    }

    public MemoryPlan {
        checkArgument(
                processBytes >= MIN_PROCESS_BYTES, "a node needs at least 512m of memory, not %sm", processBytes >> 20);
    }

    public Shares shares() {
        if (!roles.contains(Role.VIEW)) {
            return new Shares(computeShare(processBytes, 70), roles);
        }
        long dataBytes = computeShare(processBytes, 76);
        long savedBytes = computeStateStoreBytes(processBytes) - stateStoreBytes();
        return new Shares(dataBytes + savedBytes, dataBytes, computeShare(getWorkProcessBytes(), 76), roles);
    }

    public long stateStoreBytes() {
        boolean storesData = roles.contains(Role.SHARD) || roles.contains(Role.PROJECTOR);
        return computeStateStoreBytes(
                storesData ? processBytes : Math.min(processBytes, MAX_PROPORTIONAL_PROCESS_BYTES));
    }

    public List<String> toJvmOptions() {
        long heapMebibytes = shares().heapBytes() >> 20;
        List<String> options = new ArrayList<>(
                usesZgc()
                        ? List.of("-XX:+UseZGC", "-XX:-ZUncommit", TENURING_OPTION)
                        : List.of("-XX:+UseG1GC", "-XX:MaxGCPauseMillis=10", TRIM_OPTION));
        // ZGC allocates its initial heap before the program starts, at up to 2 s per GiB. HeapPages allocates the rest.
        long initialMebibytes = usesZgc() ? Math.min(heapMebibytes, INITIAL_ZGC_HEAP_MEBIBYTES) : heapMebibytes;
        Collections.addAll(
                options, "-Xms" + initialMebibytes + "m", "-Xmx" + heapMebibytes + "m", "-XX:+ExitOnOutOfMemoryError");
        return options;
    }

    private boolean usesZgc() {
        return processBytes >= MIN_ZGC_PROCESS_BYTES;
    }

    private long getWorkProcessBytes() {
        return processBytes - Math.max(0, processBytes - MAX_PROPORTIONAL_PROCESS_BYTES) * 3 / 4;
    }

    private long computeStateStoreBytes(long scaledProcessBytes) {
        // G1 keeps its own tables outside the heap.
        return computeShare(scaledProcessBytes, usesZgc() ? 13 : 8);
    }

    private static long computeShare(long scaledProcessBytes, int percent) {
        long overheadBytes = Math.clamp(scaledProcessBytes / 4, MIN_JVM_OVERHEAD_BYTES, MAX_JVM_OVERHEAD_BYTES);
        return (scaledProcessBytes - overheadBytes) * percent / 100;
    }
}
