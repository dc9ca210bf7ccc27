package io.lockstep.protocol.cluster;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.lockstep.protocol.Service;
import io.lockstep.runtime.Cancellable;
import io.lockstep.runtime.Endpoint;

/** Makes the controller defer the moves that only improve the balance, until a long scan has ended. */
public final class RebalancingHold implements Cancellable {
    /** How long a hold outlasts its last renewal. */
    public static final long DURATION_NANOS = SECONDS.toNanos(3);

    private final Endpoint endpoint;
    private final ClusterView cluster;
    private Cancellable timer = Cancellable.NONE;

    private RebalancingHold(Endpoint endpoint, ClusterView cluster) {
        this.endpoint = endpoint;
        this.cluster = cluster;
    }

    /** Call it, and cancel the result, on the loop of {@code endpoint}. */
    public static Cancellable start(Endpoint endpoint, ClusterView cluster) {
        RebalancingHold hold = new RebalancingHold(endpoint, cluster);
        hold.renew();
        return hold;
    }

    @Override
    public void cancel() {
        timer.cancel();
    }

    private void renew() {
        endpoint.send(
                Service.CONTROLLER.addressOn(cluster.metadata().controller().leaderId()),
                new ControllerMessage.DeferRebalancing());
        timer = endpoint.loop().schedule(DURATION_NANOS / 4, this::renew);
    }
}
