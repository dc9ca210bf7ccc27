package io.lockstep.controller.state;

import io.lockstep.protocol.cluster.ClusterMetadata;
import io.lockstep.protocol.cluster.ControllerMessage;
import io.lockstep.protocol.cluster.CutCodec;
import io.lockstep.replication.LogPosition;
import java.util.List;

/** The committed state of a cluster that has been created. */
public final class ControllerState {
    private final RecordStore recordStore;
    private final CutChain cuts;
    private ClusterMetadata metadata;

    public ControllerState(ControllerSnapshot snapshot) {
        metadata = snapshot.metadata();
        recordStore = new RecordStore(snapshot.records());
        cuts = new CutChain(snapshot.cutBlocks());
    }

    public ControllerState(ClusterMetadata initialMetadata, List<ControllerRecord> records) {
        metadata = initialMetadata;
        recordStore = new RecordStore(records);
        cuts = new CutChain(List.of(ControllerMessage.Cuts.encode(List.of(metadata.retainedCut()))));
    }

    public ClusterMetadata metadata() {
        return metadata;
    }

    public RecordStore recordStore() {
        return recordStore;
    }

    public CutChain cuts() {
        return cuts;
    }

    public void apply(ControllerEntry.Update update) {
        if (update.delta() != null) {
            metadata = update.delta().applyTo(metadata);
        }
        update.recordChanges().forEach(recordStore::apply);
        CutCodec.decode(cuts.latestCut(), update.cuts()).forEach(cuts::append);
        cuts.trim(metadata.retainedCut().number());
    }

    public ControllerSnapshot createSnapshot(LogPosition position) {
        return new ControllerSnapshot(position, metadata, recordStore.listAll(), cuts.listBlocks());
    }
}
