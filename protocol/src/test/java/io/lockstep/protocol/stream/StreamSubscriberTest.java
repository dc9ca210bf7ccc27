package io.lockstep.protocol.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.protocol.Service;
import io.lockstep.protocol.cluster.ClusterMetadata;
import io.lockstep.protocol.cluster.ClusterSettings;
import io.lockstep.protocol.cluster.Cut;
import io.lockstep.protocol.cluster.GroupPlacement;
import io.lockstep.protocol.cluster.MutableClusterView;
import io.lockstep.runtime.Endpoint;
import io.lockstep.simulation.Simulation;
import io.lockstep.sql.catalog.Catalog;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A subscriber on a congested link, which loses every second message of the producer. */
class StreamSubscriberTest implements StreamSubscriber.Listener {
    private final Simulation simulation = new Simulation(1);
    private final List<StreamMessage.Subscribe> requests = new ArrayList<>();
    private StreamSubscriber subscriber;
    private Subscription subscription;
    private Endpoint producer;
    private long sequence;

    @BeforeEach
    void subscribe() {
        Cut cut = Cut.createEmpty(0, 0, 0, 1);
        GroupPlacement controller = GroupPlacement.create(GroupPlacement.CONTROLLER_GROUP_ID, List.of(0));
        var metadata = new ClusterMetadata(
                1, 1, ClusterSettings.DEFAULT, Catalog.EMPTY, Map.of(), controller, List.of(), Map.of(), cut);
        producer = simulation.node(1).start().network().bind(Service.PROJECTOR.addressOn(1), (_, message) -> {
            if (message instanceof StreamMessage.Subscribe request) {
                requests.add(request);
            }
        });
        subscriber =
                new StreamSubscriber(simulation.node(0).start().network(), 0, new MutableClusterView(metadata, cut));
        subscriber
                .endpoint()
                .loop()
                .execute(
                        () -> subscription = subscriber.subscribe(new StreamId(1, 1, 0, 0), 0, () -> List.of(1), this));
        simulation.runFor(Duration.ofMillis(10));
    }

    @Test
    void lossKeepsAFirstFrameInTransit() {
        long subscriptionId = requests.getFirst().subscriptionId();

        sendAfterLoss(new long[0], List.of(), List.of());
        sendAfterLoss(new long[] {subscriptionId}, List.of(new Frame(1, 1, 0, true, new byte[1])), List.of());

        assertThat(subscription.hasReceivedCut(1)).isTrue();
    }

    @Test
    void lossEndsTheEmptyCutsOfAWatermark() {
        sendAfterLoss(
                new long[0],
                List.of(),
                List.of(new StreamMessage.Follow(requests.getLast().subscriptionId(), 7, 1)),
                7,
                2);
        assertThat(subscription.hasReceivedCut(2)).isTrue();

        sendAfterLoss(new long[0], List.of(), List.of(), 7, 3);

        assertThat(subscription.hasReceivedCut(3)).isFalse();
        assertThat(requests.getLast().position()).isEqualTo(new StreamPosition(3, 0));
    }

    private void sendAfterLoss(
            long[] subscriptionIds, List<Frame> frames, List<StreamMessage.Follow> follows, long... watermarks) {
        sequence += 2;
        var progress = new StreamMessage.Progress(sequence - 1, sequence, follows, watermarks);
        producer.loop()
                .execute(() -> producer.send(
                        subscriber.endpoint().address(), new StreamMessage.Frames(subscriptionIds, frames, progress)));
        simulation.runFor(Duration.ofMillis(10));
    }

    @Override
    public void onFramesAvailable() {}

    @Override
    public void onPositionNotRetained() {
        throw new AssertionError("the producer retains every position");
    }
}
