package io.lockstep.simulation;

import io.lockstep.runtime.AbstractNetwork;
import io.lockstep.runtime.Address;
import io.lockstep.runtime.Message;
import io.lockstep.runtime.PeerAdmission.Introduction;

/** The endpoints that one simulated process has bound. */
final class ProcessEndpoints extends AbstractNetwork {
    private final Simulation simulation;
    private final SimulatedProcess process;

    ProcessEndpoints(Simulation simulation, SimulatedProcess process) {
        super(process.nodeId());
        this.simulation = simulation;
        this.process = process;
    }

    @Override
    public void setPeerAddress(int nodeId, String hostAndPort) {
        // The simulated network routes by node id.
    }

    @Override
    protected SimulatedLoop loop(int lane) {
        return process.loop(lane);
    }

    @Override
    protected long allocateEndpointId() {
        return simulation.network().allocateEndpointId();
    }

    @Override
    protected void sendToPeer(Address sender, Address destination, Message message) {
        if (process.isRunning()) {
            simulation.network().send(process, sender, destination, message);
        }
    }

    /** Stands for the handshake of a connection, at every message. */
    void deliverIfAdmitted(
            ProcessEndpoints source, Introduction introduction, Address sender, Address destination, Message message) {
        loop(destination.lane()).runTask(() -> {
            Introduction reply = getAdmission().createIntroduction(sender.nodeId());
            getAdmission().receiveIntroduction(sender.nodeId(), introduction, /* isAtKnownAddress= */ true);
            if (getAdmission().findRefusalReason(sender.nodeId(), introduction) != null) {
                source.getAdmission().receiveIntroduction(destination.nodeId(), reply, /* isAtKnownAddress= */ true);
            } else if (process.isRunning()) {
                if (source.process.isRunning()) {
                    getPeerHealth().recordConnection(sender.nodeId());
                }
                dispatch(sender, destination, message);
            }
        });
    }

    void deliver(Address sender, Address destination, Message message) {
        loop(destination.lane()).runTask(() -> dispatch(sender, destination, message));
    }
}
