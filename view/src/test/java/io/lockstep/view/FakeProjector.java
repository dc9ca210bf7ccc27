package io.lockstep.view;

import io.lockstep.protocol.Service;
import io.lockstep.protocol.stream.Frame;
import io.lockstep.protocol.stream.StreamMessage;
import io.lockstep.protocol.stream.StreamPosition;
import io.lockstep.runtime.Address;
import io.lockstep.runtime.Endpoint;
import io.lockstep.runtime.Message;
import io.lockstep.runtime.NodeRuntime;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Serves one fixed stream with the projector's protocol, including its credit window and its limited retention. */
final class FakeProjector {
    private static final StreamMessage.Progress NO_PROGRESS = new StreamMessage.Progress(0, 0, List.of(), new long[0]);

    private static final class Consumer {
        final long subscriptionId;
        StreamPosition position;
        long sentBytes;
        long creditedBytes;

        Consumer(StreamMessage.Subscribe request) {
            subscriptionId = request.subscriptionId();
            position = request.position();
        }
    }

    private final Endpoint endpoint;
    private final NavigableMap<StreamPosition, Frame> frames = new TreeMap<>();
    private final Map<Address, Consumer> consumers = new LinkedHashMap<>();
    private StreamPosition endPosition = new StreamPosition(ViewModel.START_CUT, 0);
    private long firstRetainedCut = ViewModel.START_CUT;

    FakeProjector(NodeRuntime runtime) {
        endpoint = runtime.network().bind(Service.PROJECTOR.addressOn(runtime.nodeId()), this::onMessage);
    }

    void append(List<Frame> newFrames) {
        newFrames.forEach(frame -> frames.put(new StreamPosition(frame.cut(), frame.part()), frame));
        endPosition = newFrames.getLast().nextPosition();
        endpoint.loop().execute(() -> consumers.forEach(this::sendFrames));
    }

    void dropThrough(long cut) {
        firstRetainedCut = Math.max(firstRetainedCut, cut + 1);
        frames.headMap(new StreamPosition(firstRetainedCut, 0)).clear();
    }

    private void onMessage(Address sender, Message message) {
        Consumer consumer = consumers.get(sender);
        long currentId = consumer == null ? -1 : consumer.subscriptionId;
        if (message instanceof StreamMessage.Subscribe request && request.subscriptionId() > currentId) {
            consumers.put(sender, new Consumer(request));
        } else if (message instanceof StreamMessage.Credit credit
                && consumer != null
                && credit.subscriptionId() == currentId) {
            consumer.creditedBytes = Math.max(consumer.creditedBytes, credit.consumedBytes());
        } else if (message instanceof StreamMessage.Probes request) {
            List<StreamMessage.Status> statuses = request.probes().stream()
                    .map(probe -> new StreamMessage.Status(
                            probe.subscriptionId(),
                            probe.subscriptionId() == currentId,
                            firstRetainedCut,
                            endPosition,
                            null))
                    .toList();
            endpoint.send(sender, new StreamMessage.Statuses(statuses));
        }
        consumers.forEach(this::sendFrames);
    }

    private void sendFrames(Address address, Consumer consumer) {
        for (Frame frame = frames.get(consumer.position);
                frame != null && consumer.sentBytes - consumer.creditedBytes < StreamMessage.WINDOW_BYTES;
                frame = frames.get(consumer.position)) {
            endpoint.send(
                    address,
                    new StreamMessage.Frames(new long[] {consumer.subscriptionId}, List.of(frame), NO_PROGRESS));
            consumer.position = frame.nextPosition();
            consumer.sentBytes += frame.sizeBytes();
        }
    }
}
