package io.lockstep.shard.leader;

import io.lockstep.protocol.shard.Operation;
import io.lockstep.protocol.shard.ShardPlan;
import io.lockstep.shard.execution.CompiledPlan;
import it.unimi.dsi.fastutil.objects.Object2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The compiled plans of one node, by id. A client sends a plan again when it has been evicted. */
final class PlanCache {
    private static final long MAX_ENCODED_BYTES = 4 << 20;

    private record CachedPlan(CompiledPlan plan, int encodedBytes) {}

    private final Object2ObjectLinkedOpenHashMap<UUID, CachedPlan> plans = new Object2ObjectLinkedOpenHashMap<>();
    private long encodedBytes;

    /** Returns the plan of each call, or null if one is unknown. */
    @Nullable
    List<CompiledPlan> resolve(Operation.Execute operation) {
        while (encodedBytes > MAX_ENCODED_BYTES) {
            encodedBytes -= plans.removeFirst().encodedBytes();
        }
        for (byte[] encoded : operation.plans()) {
            UUID planId = ShardPlan.computeId(encoded);
            if (!plans.containsKey(planId)) {
                plans.put(planId, new CachedPlan(new CompiledPlan(ShardPlan.decode(encoded)), encoded.length));
                encodedBytes += encoded.length;
            }
        }
        List<CompiledPlan> resolved = new ArrayList<>(operation.calls().size());
        for (Operation.Call call : operation.calls()) {
            CachedPlan cached = plans.getAndMoveToLast(call.planId());
            if (cached == null) {
                return null;
            }
            resolved.add(cached.plan());
        }
        return resolved;
    }
}
