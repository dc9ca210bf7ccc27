package io.lockstep.simulation;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.base.Throwables;
import io.lockstep.simulation.SimulatedNode.StorageImage;
import io.lockstep.storage.StateStoreFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Draws faults within the fault model. A node whose storage was rolled back, emptied or corrupted counts as lost until
 * it has caught up, and the number of lost nodes is limited. All other faults are unlimited.
 */
public final class FaultInjector {
    private static final Logger LOG = LoggerFactory.getLogger(FaultInjector.class);
    private static final int MAX_PAUSE_MILLIS = 3000;
    private static final int MAX_SLOW_DISK_MILLIS_BEFORE_CRASH = 300;
    private static final Duration SLOW_DISK_BLOCKING_TIME = Duration.ofSeconds(1);
    private static final String VIEW_DIRECTORY = "views";

    private final Simulation simulation;
    private final RandomGenerator random;
    private final List<Integer> nodeIds;
    private final int maxLostNodeCount;
    private final IntConsumer startNode;
    private final IntPredicate isCaughtUp;
    private final List<Fault> enabledFaults;
    private final Map<Integer, List<StorageImage>> images = new HashMap<>();
    private final Set<Integer> lostNodeIds = new TreeSet<>();

    private enum Fault {
        STOP,
        KILL_AND_RESTART,
        CRASH_AND_RESTART,
        POWER_LOSS_OF_ALL_NODES,
        OLD_DISK,
        EMPTY_DISK,
        CORRUPT_LOG,
        CORRUPT_FILE,
        LOST_STATE_STORE,
        CORRUPT_OPEN_STATE_STORE,
        DISK_FAULT,
        ISOLATION,
        ONE_WAY_PARTITION,
        FAULTY_NETWORK,
        PAUSE,
        LOOP_STALL,
        CLOCK_JUMP,
        /** Needs {@link FaultInjector#enableDuplicateProcesses}. */
        DUPLICATE_PROCESS
    }

    public FaultInjector(
            Simulation simulation,
            List<Integer> nodeIds,
            int maxLostNodeCount,
            IntConsumer startNode,
            IntPredicate isCaughtUp) {
        this.simulation = simulation;
        this.random = simulation.random();
        this.nodeIds = nodeIds;
        this.maxLostNodeCount = maxLostNodeCount;
        this.startNode = startNode;
        this.isCaughtUp = isCaughtUp;
        // Each seed uses a subset, because a power loss of all nodes erases the states that milder faults lead to.
        List<Fault> faults = new ArrayList<>(EnumSet.complementOf(EnumSet.of(Fault.DUPLICATE_PROCESS)));
        Collections.shuffle(faults, random);
        this.enabledFaults = faults.subList(0, random.nextInt(2, faults.size() + 1));
        for (int nodeId : nodeIds) {
            simulation.node(nodeId).setHaltHandler(cause -> {
                if (!(Throwables.getRootCause(cause) instanceof SimulatedDisk.InjectedIoException)) {
                    throw new AssertionError("node " + nodeId + " halted", cause);
                }
            });
        }
    }

    /** Adds the replacement of a machine whose process keeps running. Its node counts as lost while both run. */
    public void enableDuplicateProcesses() {
        enabledFaults.addAll(Collections.nCopies(1 + enabledFaults.size() / 2, Fault.DUPLICATE_PROCESS));
    }

    public void injectFault() {
        lostNodeIds.removeIf(nodeId -> simulation.node(nodeId).isRunning()
                && !simulation.node(nodeId).hasCorruptStateStore()
                && simulation.findReplacedNode(nodeId) == null
                && isCaughtUp.test(nodeId));
        SimulatedNode node = simulation.node(simulation.drawElement(nodeIds));
        List<StorageImage> nodeImages = images.computeIfAbsent(node.nodeId(), _ -> new ArrayList<>());
        captureImages(node);
        Fault fault = simulation.drawElement(enabledFaults);
        LOG.info("At {} ms: {} on node {}", NANOSECONDS.toMillis(simulation.nowNanos()), fault, node.nodeId());
        switch (fault) {
            case STOP -> node.crash();
            case KILL_AND_RESTART -> restartAfter(node, node::kill);
            case CRASH_AND_RESTART -> restartAfter(node, node::crash);
            case POWER_LOSS_OF_ALL_NODES -> crashAllNodes();
            case OLD_DISK -> loseStorage(node, () -> node.restoreStorage(simulation.drawElement(nodeImages)));
            case EMPTY_DISK -> loseStorage(node, () -> node.restoreStorage(StorageImage.EMPTY));
            case CORRUPT_LOG -> loseStorage(node, () -> node.disk().corruptRandomByte("wal"));
            case CORRUPT_FILE -> loseStorage(node, () -> node.disk().corruptRandomByte(""));
            case LOST_STATE_STORE -> loseStorage(node, () -> deleteRandomStores(node));
            case CORRUPT_OPEN_STATE_STORE -> {
                if (tryMarkLost(node)) {
                    node.corruptOpenStateStore();
                }
            }
            case DUPLICATE_PROCESS -> duplicateProcess(node);
            case DISK_FAULT -> node.injectDiskFault();
            case ISOLATION -> simulation.network().partition(List.of(node.nodeId()), nodeIds);
            case ONE_WAY_PARTITION -> simulation.network().blockLink(node.nodeId(), simulation.drawElement(nodeIds));
            case FAULTY_NETWORK -> simulation.network().setConditions(NetworkConditions.drawFaulty(random));
            case PAUSE -> node.pauseFor(drawPause());
            case LOOP_STALL -> stallRandomLoop(node);
            case CLOCK_JUMP -> node.shiftWallClock(Duration.ofSeconds(random.nextInt(-7200, 7200)));
        }
    }

    /** Restores the network and the disks and starts every stopped node. Pauses end by themselves. */
    public void healAllFaults() {
        LOG.info("At {} ms: healing", NANOSECONDS.toMillis(simulation.nowNanos()));
        simulation.network().heal();
        simulation.network().setConditions(NetworkConditions.HEALTHY);
        for (int nodeId : nodeIds) {
            SimulatedNode replaced = simulation.findReplacedNode(nodeId);
            if (replaced != null) {
                replaced.crash();
                // The new process may not have heard yet that it was fenced, and would then count as caught up.
                simulation.node(nodeId).kill();
            }
            simulation.node(nodeId).clearDiskFaults();
            if (!simulation.node(nodeId).isRunning()) {
                startNode.accept(nodeId);
            }
        }
    }

    /** Sometimes slows the disks first. With fast ones, a write that is acknowledged before its fsync is rarely lost. */
    private void crashAllNodes() {
        List<SimulatedNode> nodes = nodeIds.stream().map(simulation::node).toList();
        if (random.nextBoolean()) {
            nodes.forEach(node -> node.setMaxBlockingTime(SLOW_DISK_BLOCKING_TIME));
            simulation.runFor(Duration.ofMillis(random.nextInt(MAX_SLOW_DISK_MILLIS_BEFORE_CRASH)));
        }
        nodes.forEach(node -> restartAfter(node, node::crash));
    }

    /** Replaces {@code node} with an empty or a cloned disk or, if that has happened, connects the old machine anew. */
    private void duplicateProcess(SimulatedNode node) {
        int nodeId = node.nodeId();
        if (simulation.findReplacedNode(nodeId) != null) {
            List<Integer> peerIds = nodeIds.stream()
                    .filter(id -> id != nodeId && random.nextBoolean())
                    .toList();
            simulation.network().connectReplacedNode(nodeId, peerIds);
            if (random.nextBoolean()) {
                simulation
                        .network()
                        .partition(
                                peerIds,
                                nodeIds.stream()
                                        .filter(id -> !peerIds.contains(id))
                                        .toList());
            }
        } else if (node.isRunning() && isCaughtUp.test(nodeId) && tryMarkLost(node)) {
            node.clearDiskFaults();
            simulation.replaceNode(nodeId).setHaltHandler(cause -> {
                if (!String.valueOf(cause.getMessage()).contains("was replaced")) {
                    throw new AssertionError("the replaced machine of node " + nodeId + " halted", cause);
                }
            });
            simulation.node(nodeId).restoreStorage(random.nextBoolean() ? node.captureStorage() : StorageImage.EMPTY);
            startNode.accept(nodeId);
        }
    }

    private void captureImages(SimulatedNode target) {
        for (SimulatedNode node : List.of(target, simulation.node(simulation.drawElement(nodeIds)))) {
            images.computeIfAbsent(node.nodeId(), _ -> new ArrayList<>()).add(node.captureStorage());
        }
    }

    private void restartAfter(SimulatedNode node, Runnable fault) {
        fault.run();
        node.clearDiskFaults();
        startNode.accept(node.nodeId());
    }

    private void loseStorage(SimulatedNode node, Runnable damage) {
        if (tryMarkLost(node)) {
            node.crash();
            restartAfter(node, damage);
        }
    }

    private boolean tryMarkLost(SimulatedNode node) {
        if (!lostNodeIds.contains(node.nodeId()) && lostNodeIds.size() >= maxLostNodeCount) {
            LOG.info("Skipped, because nodes {} are still lost", lostNodeIds);
            return false;
        }
        lostNodeIds.add(node.nodeId());
        return true;
    }

    /** Deletes state stores, and of each view replica nothing, everything, its blocks, its log or random files. */
    public void deleteRandomStores(SimulatedNode node) {
        StateStoreFactory stores = node.stateStores();
        stores.listNames().stream().filter(_ -> random.nextBoolean()).forEach(stores::delete);
        for (String replica : node.disk().list(VIEW_DIRECTORY)) {
            String directory = VIEW_DIRECTORY + "/" + replica;
            Predicate<String> isDeleted = simulation.drawElement(List.<Predicate<String>>of(
                    _ -> false,
                    _ -> true,
                    name -> name.startsWith("blocks-"),
                    name -> name.startsWith("log-"),
                    _ -> random.nextBoolean()));
            node.disk().list(directory).stream()
                    .filter(isDeleted)
                    .forEach(name -> node.disk().delete(directory + "/" + name));
        }
    }

    private void stallRandomLoop(SimulatedNode node) {
        if (node.isRunning()) {
            SimulatedLoop loop =
                    node.process().loop(random.nextInt(node.process().loopCount()));
            loop.pause();
            simulation.schedule(drawPause().toNanos(), loop::resume);
        }
    }

    private Duration drawPause() {
        return Duration.ofMillis(random.nextInt(MAX_PAUSE_MILLIS));
    }
}
