package io.lockstep.controller.state;

import io.lockstep.protocol.cluster.ClusterMetadata;
import io.lockstep.protocol.cluster.ControllerMessage;
import io.lockstep.protocol.cluster.CutCodec;
import io.lockstep.replication.LogPosition;
import java.util.List;

/** The committed state of a cluster that has been created. */
public final class ControllerState {
    private final Ledger ledger;
    private final CutChain cuts;
    private ClusterMetadata metadata;

    public ControllerState(ControllerSnapshot snapshot) {
        metadata = snapshot.metadata();
        ledger = new Ledger(snapshot.records());
        cuts = new CutChain(snapshot.cutBlocks());
    }

    public ControllerState(ClusterMetadata initialMetadata, List<LedgerRecord> records) {
        metadata = initialMetadata;
        ledger = new Ledger(records);
        cuts = new CutChain(List.of(ControllerMessage.Cuts.encode(List.of(metadata.retainedCut()))));
    }

    public ClusterMetadata metadata() {
        return metadata;
    }

    public Ledger ledger() {
        return ledger;
    }

    public CutChain cuts() {
        return cuts;
    }

    public void apply(ControllerEntry.Update update) {
        if (update.delta() != null) {
            metadata = update.delta().applyTo(metadata);
        }
        update.ledgerChanges().forEach(ledger::apply);
        CutCodec.decode(cuts.latestCut(), update.cuts()).forEach(cuts::append);
        cuts.trim(metadata.retainedCut().number());
    }

    public ControllerSnapshot createSnapshot(LogPosition position) {
        return new ControllerSnapshot(position, metadata, ledger.listAll(), cuts.listBlocks());
    }
}
