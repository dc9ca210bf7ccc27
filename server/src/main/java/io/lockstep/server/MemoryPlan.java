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
    /** What survives one young collection is mostly a cache entry, which further ones would only copy again. */
    private static final String TENURING_OPTION = "-XX:MaxTenuringThreshold=1";

    /** Otherwise malloc keeps over 100 MB that RocksDB and the compiler have freed, which a small node cannot spare. */
    private static final String TRIM_OPTION = "-XX:TrimNativeHeapInterval=2000";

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

    /** Divides {@code totalBytes} between the views, which are in native memory, and the heap. */
    public record Shares(long totalBytes, List<Role> roles) {
        /** Returns what {@code role} may keep. The rest is for the shared log, the audit, the reserve and the collector. */
        public long getBudget(Role role) {
            int totalWeight = Stream.concat(roles.stream(), Stream.of(role, Role.GATEWAY))
                    .distinct()
                    .mapToInt(Shares::getWeight)
                    .sum();
            // Views need no room for the collector.
            return totalBytes * (roles.contains(Role.VIEW) ? 67 : 60) / 100 * getWeight(role) / totalWeight;
        }

        public long heapBytes() {
            return totalBytes - (roles.contains(Role.VIEW) ? viewCacheBytes() : 0);
        }

        /** Returns the part of the view role's budget for frames, checkpoints and wide reads, which are on the heap. */
        public long viewHeapBytes() {
            long budgetBytes = getBudget(Role.VIEW);
            return Math.min(Math.clamp(budgetBytes / 8, 64L << 20, 1L << 30), budgetBytes / 4);
        }

        /** Returns the views' native memory. On a small node, up to a third of it goes to the reserve instead. */
        public long viewCacheBytes() {
            long cacheBytes = getBudget(Role.VIEW) - viewHeapBytes();
            long unassignedBytes = totalBytes - cacheBytes - assignedHeapBytes();
            return cacheBytes - Math.clamp(TARGET_UNASSIGNED_BYTES - unassignedBytes, 0, cacheBytes / 3);
        }

        /** Returns the heap that the roles, the shared log and the audit may keep for their caches and queues. */
        public long assignedHeapBytes() {
            return replicationBytes()
                    + auditBytes()
                    + Stream.concat(roles.stream(), Stream.of(Role.GATEWAY))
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
            return totalBytes * 6 / 100;
        }

        public long auditBytes() {
            return totalBytes * 7 / 100;
        }

        public long getCapacityBytes(Pool pool) {
            return switch (pool) {
                case SESSIONS -> Math.max(heapBytes() / 6, 32L << 20);
                case WIDE_ROWS -> Math.max(heapBytes() / 9, 16L << 20);
                case COMPUTATIONS -> Math.min(heapBytes() * 2 / 9, reserveBytes());
                case LARGE_ARRAYS, OPEN_TRANSACTIONS, WRITE_SETS -> heapBytes() / 5;
                case PROJECTOR_CUTS -> getBudget(Role.PROJECTOR) / 4;
                case PROJECTOR_SCAN_PAGES -> getBudget(Role.PROJECTOR) / 8;
                case PROJECTOR_ENTRIES, PROJECTOR_MERGED_CHANGES, PROJECTOR_SPILLED_PAGES, PROJECTOR_WIDE_SCAN_PAGES ->
                    getBudget(Role.PROJECTOR) / 16;
                case QUERY_SCAN_PAGES -> getBudget(Role.GATEWAY) / 4;
                case QUERY_OPERATORS -> getBudget(Role.GATEWAY) / 2;
            };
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
        return new Shares(computeShare(roles.contains(Role.VIEW) ? 76 : 70), roles);
    }

    public long stateStoreBytes() {
        // G1 keeps its own tables outside the heap.
        return computeShare(usesZgc() ? 13 : 8);
    }

    public List<String> toJvmOptions() {
        long heapMebibytes = shares().heapBytes() >> 20;
        List<String> options = new ArrayList<>(
                usesZgc()
                        ? List.of("-XX:+UseZGC", TENURING_OPTION)
                        : List.of("-XX:+UseG1GC", "-XX:MaxGCPauseMillis=10", TRIM_OPTION));
        Collections.addAll(
                options, "-Xms" + heapMebibytes + "m", "-Xmx" + heapMebibytes + "m", "-XX:+ExitOnOutOfMemoryError");
        return options;
    }

    private boolean usesZgc() {
        return processBytes >= MIN_ZGC_PROCESS_BYTES;
    }

    private long computeShare(int percent) {
        long overheadBytes = Math.clamp(processBytes / 4, MIN_JVM_OVERHEAD_BYTES, MAX_JVM_OVERHEAD_BYTES);
        return (processBytes - overheadBytes) * percent / 100;
    }
}
