package io.lockstep.projector;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Multiset;
import com.google.common.collect.TreeMultiset;
import com.google.common.primitives.Ints;
import io.lockstep.protocol.cluster.ClusterView;
import io.lockstep.protocol.cluster.Dataflow;
import io.lockstep.protocol.cluster.DataflowDefinition;
import io.lockstep.protocol.layout.IndexLayout;
import io.lockstep.protocol.stream.ChangeFormat;
import io.lockstep.protocol.stream.ChangeReader;
import io.lockstep.protocol.stream.Frame;
import io.lockstep.protocol.stream.StreamId;
import io.lockstep.protocol.stream.StreamSubscriber;
import io.lockstep.protocol.stream.Subscription;
import io.lockstep.sql.expression.Evaluator;
import io.lockstep.sql.expression.ExpressionCompiler;
import io.lockstep.sql.function.EvaluationContext;
import io.lockstep.storage.ByteKey;
import io.lockstep.storage.KeyCodec;
import io.lockstep.storage.RowCodec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** Applies the stream of one view partition to plain maps, and checks the rules of {@link ChangeFormat} on the way. */
final class ViewModel implements StreamSubscriber.Listener {
    private final IndexLayout layout;
    private final Subscription subscription;
    private final Multiset<ByteKey> spine = TreeMultiset.create();
    private final Multiset<ByteKey> errors = TreeMultiset.create();
    private final List<Map<ByteKey, byte[]>> lookups;
    private long appliedCut;
    private long changeCount;
    private long frameHash;
    private long previousWeight;
    private long adjacentUpdateCount;
    private byte[] lastSpineKey = {};
    private long descendingKeyCount;

    ViewModel(Dataflow dataflow, int viewPartition, StreamSubscriber subscriber, ClusterView cluster) {
        DataflowDefinition definition = dataflow.definition();
        layout = definition.planLayout();
        lookups = Stream.<Map<ByteKey, byte[]>>generate(HashMap::new)
                .limit(layout.lookups().size())
                .toList();
        appliedCut = definition.startCut().number() - 1;
        StreamId streamId = StreamId.ofViewPartition(definition.id(), viewPartition, definition.projectorPartitions());
        subscription = subscriber.subscribe(
                streamId,
                appliedCut,
                () -> cluster.metadata().getProjectorNodeIds(definition.id(), streamId.producerPartition()),
                this);
    }

    long appliedCut() {
        return appliedCut;
    }

    /** Returns a hash of all frames with changes, and of their positions. */
    long frameHash() {
        return frameHash;
    }

    /** Returns how many insertions directly followed a retraction. */
    long adjacentUpdateCount() {
        return adjacentUpdateCount;
    }

    /** Returns how many changes of the spine had a lower key than the previous one. */
    long descendingKeyCount() {
        return descendingKeyCount;
    }

    long changeCount() {
        return changeCount;
    }

    Stream<String> listErrorStates() {
        return errors.stream()
                .map(error -> ChangeFormat.ERROR_CODEC.decode(error.bytes()).sqlState());
    }

    Stream<Object[]> readRows() {
        Evaluator filter = ExpressionCompiler.compile(layout.filter());
        Evaluator[] outputs = ExpressionCompiler.compileAll(layout.outputs());
        return spine.stream()
                .flatMap(row -> joinLookups(row).stream())
                .filter(row ->
                        filter.evaluate(row, EvaluationContext.EMPTY) instanceof Boolean isAccepted && isAccepted)
                .map(row -> Evaluator.evaluateAll(outputs, row, EvaluationContext.EMPTY));
    }

    @Override
    public void onFramesAvailable() {
        for (Frame frame = subscription.poll(); frame != null; frame = subscription.poll()) {

            for (ChangeReader change = new ChangeReader(frame.payload()); change.next(); changeCount++) {
                assertThat(change.keyOffset())
                        .as("offset of a change in its frame")
                        .isLessThan(Frame.TARGET_PAYLOAD_BYTES + Long.BYTES);
                recordKeyOrder(change);
                applyChange(change);
            }
            assertThat(frame.firstCut()).isLessThanOrEqualTo(appliedCut + 1);
            if (frame.payload().length > 0) {
                frameHash = (frameHash * 31 + frame.cut()) * 31 + KeyCodec.hash(frame.payload());
            }
            appliedCut = frame.nextPosition().cut() - 1;
        }
    }

    @Override
    public void onPositionNotRetained() {
        throw new AssertionError("no producer retains the cut after " + appliedCut);
    }

    private void recordKeyOrder(ChangeReader change) {
        if (change.channel() == ChangeFormat.SPINE_CHANNEL) {
            byte[] key =
                    Arrays.copyOfRange(change.payload(), change.keyOffset(), change.keyOffset() + change.keyLength());
            descendingKeyCount += Arrays.compareUnsigned(key, lastSpineKey) < 0 ? 1 : 0;
            lastSpineKey = key;
        }
    }

    private void applyChange(ChangeReader change) {
        adjacentUpdateCount += previousWeight < 0 && change.weight() > 0 ? 1 : 0;
        previousWeight = change.weight();
        if (change.channel() >= ChangeFormat.FIRST_LOOKUP_CHANNEL) {
            lookups.get(change.channel() - ChangeFormat.FIRST_LOOKUP_CHANNEL)
                    .compute(
                            new ByteKey(Arrays.copyOfRange(
                                    change.payload(), change.keyOffset(), change.keyOffset() + change.keyLength())),
                            (_, _) -> change.weight() > 0 ? change.copyValue() : null);
        } else {
            Multiset<ByteKey> rows = change.channel() == ChangeFormat.SPINE_CHANNEL ? spine : errors;
            ByteKey row = new ByteKey(change.copyValue());
            // Throws for a negative multiplicity.
            rows.setCount(row, Math.toIntExact(rows.count(row) + change.weight()));
        }
    }

    private Optional<Object[]> joinLookups(ByteKey spineRow) {
        List<Object> combined = new ArrayList<>(Arrays.asList(RowCodec.decode(spineRow.bytes())));
        for (int i = 0; i < lookups.size(); i++) {
            IndexLayout.Lookup lookup = layout.lookups().get(i);
            byte[] match = lookups.get(i)
                    .get(new ByteKey(
                            KeyCodec.encodeColumns(combined.toArray(), Ints.toArray(lookup.referenceColumns()))));
            if (match == null && lookup.isInner()) {
                return Optional.empty();
            }
            Collections.addAll(
                    combined, match == null ? new Object[lookup.valueColumnCount()] : RowCodec.decode(match));
        }
        return Optional.of(combined.toArray());
    }
}
