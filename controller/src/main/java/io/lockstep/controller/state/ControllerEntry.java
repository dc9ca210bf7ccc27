package io.lockstep.controller.state;

import io.lockstep.protocol.cluster.ClusterMetadata;
import io.lockstep.runtime.codec.Codec;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An entry of the controller's log. A new format is a new record at the end of this interface. */
public sealed interface ControllerEntry {
    Codec<ControllerEntry> CODEC = Codec.of(ControllerEntry.class);

    /** The first entry. The chain of cuts starts at {@code metadata.retainedCut()}. */
    record CreateCluster(ClusterMetadata metadata) implements ControllerEntry {}

    /**
     * An atomic change.
     *
     * @param cuts no cut or the next one, in {@link CutCodec} format
     */
    record Update(@Nullable MetadataDelta delta, List<RecordStore.Change> recordChanges, byte[] cuts)
            implements ControllerEntry {}

    /** Replaces the whole state in a forced recovery. The chain restarts at {@code metadata.retainedCut()}. */
    record RestartHistory(ClusterMetadata metadata, List<ControllerRecord> records) implements ControllerEntry {}
}
