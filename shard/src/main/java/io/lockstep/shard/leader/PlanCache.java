package io.lockstep.shard.leader;

import io.lockstep.protocol.shard.Operation;
import io.lockstep.protocol.shard.ShardPlan;
import io.lockstep.runtime.memory.LruCache;
import io.lockstep.shard.execution.CompiledPlan;
import io.lockstep.sql.type.ValueCosts;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The compiled plans of one node, by id. A client sends a plan again when it has been evicted. */
final class PlanCache {

    /** A decoded and compiled plan takes about this many bytes for each encoded one. */
    private static final int EXPANSION_FACTOR = 12;

    private static final int MAX_SMALL_PLAN_BYTES = 32 << 10;

    record CachedPlan(CompiledPlan plan, int encodedBytes) {}

    private final LruCache<UUID, CachedPlan> plans;

    PlanCache(long maxBytes) {
        plans = new LruCache<>(maxBytes, (_, cached) -> (long) EXPANSION_FACTOR * cached.encodedBytes());
    }

    /** Returns the plan of each call, or null if one is unknown. */
    @Nullable
    List<CompiledPlan> resolve(Operation.Execute operation) {
        // The plans of one request may together exceed the cache.
        return listPlans(operation, operation.plans().isEmpty() ? Map.of() : addPlans(operation.plans()));
    }

    /** Like {@link #resolve(Operation.Execute)}, with the result of {@link #compilePlans}. */
    @Nullable
    List<CompiledPlan> resolve(Operation.Execute operation, Map<UUID, CachedPlan> attached) {
        attached.forEach(plans::put);
        return listPlans(operation, attached);
    }

    /** Returns whether compiling the attached plans takes too long for an event loop. */
    static boolean hasLargePlans(Operation.Execute operation) {
        return !operation.plans().isEmpty()
                && operation.plans().stream().mapToLong(plan -> plan.length).sum() > MAX_SMALL_PLAN_BYTES;
    }

    static Map<UUID, CachedPlan> compilePlans(Operation.Execute operation) {
        Map<UUID, CachedPlan> compiled = new LinkedHashMap<>();
        for (byte[] encoded : operation.plans()) {
            ValueCosts.chargeValue(encoded, 3);
            compiled.put(ShardPlan.computeId(encoded), compilePlan(encoded));
        }
        return compiled;
    }

    private static CachedPlan compilePlan(byte[] encoded) {
        return new CachedPlan(new CompiledPlan(ShardPlan.decode(encoded)), encoded.length);
    }

    private @Nullable List<CompiledPlan> listPlans(Operation.Execute operation, Map<UUID, CachedPlan> attached) {
        List<CompiledPlan> resolved = new ArrayList<>(operation.calls().size());
        for (Operation.Call call : operation.calls()) {
            CachedPlan cached = attached.getOrDefault(call.planId(), plans.get(call.planId()));
            if (cached == null) {
                return null;
            }
            resolved.add(cached.plan());
        }
        return resolved;
    }

    private Map<UUID, CachedPlan> addPlans(List<byte[]> encodedPlans) {
        Map<UUID, CachedPlan> added = new HashMap<>();
        for (byte[] encoded : encodedPlans) {
            UUID planId = ShardPlan.computeId(encoded);
            added.put(planId, plans.computeIfAbsent(planId, _ -> compilePlan(encoded)));
        }
        return added;
    }
}
