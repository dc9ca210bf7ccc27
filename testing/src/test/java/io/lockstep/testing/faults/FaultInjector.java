package io.lockstep.testing.faults;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.lockstep.testing.process.Commands;
import io.lockstep.testing.process.TestCluster;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/** Injects one fault at a time into a local cluster, and waits until all nodes are up again. */
final class FaultInjector {
    enum Fault {
        KILL,
        PAUSE,
        KILL_ALL,
        EMPTY_DISK,
        OLD_DISK,
        CORRUPT_LOG,
        /** The node stays down past the dead node timeout, then returns with an empty disk. */
        REPLACE_NODE
    }

    static final Duration DEAD_NODE_TIMEOUT = Duration.ofSeconds(15);
    private static final int MAX_OUTAGE_MILLIS = 6_000;
    private static final int BLOCK_SIZE = 4096;

    private final TestCluster cluster;
    private final int nodeCount;
    private final Random random;

    FaultInjector(TestCluster cluster, int nodeCount, Random random) {
        this.cluster = cluster;
        this.nodeCount = nodeCount;
        this.random = random;
    }

    void injectFault(Fault fault) throws IOException, InterruptedException {
        int nodeId = random.nextInt(nodeCount);
        System.out.printf("%s %s on node %d%n", Instant.now(), fault, nodeId);
        switch (fault) {
            case KILL -> cluster.killNode(nodeId);
            case PAUSE -> pauseNode(nodeId);
            case KILL_ALL -> killAllNodes();
            case EMPTY_DISK -> killAndEraseNode(nodeId);
            case OLD_DISK -> rollBackDisk(nodeId);
            case CORRUPT_LOG -> corruptLog(nodeId);
            case REPLACE_NODE -> {
                killAndEraseNode(nodeId);
                Thread.sleep(DEAD_NODE_TIMEOUT);
            }
        }
        sleepRandomInterval();
        if (fault != Fault.KILL_ALL) {
            assertDownNodes(fault == Fault.PAUSE ? List.of() : List.of(nodeId));
        }
        cluster.startStoppedNodes();
        sleepRandomInterval();
        assertDownNodes(List.of());
    }

    /** Without this, the next start would hide a node that exited by itself. */
    private void assertDownNodes(List<Integer> expectedNodeIds) throws IOException {
        List<String> states = cluster.getStatus().findValuesAsText("state");
        assertThat(IntStream.range(0, nodeCount)
                        .filter(nodeId -> states.get(nodeId).equals("down"))
                        .boxed()
                        .toList())
                .as("nodes that are down")
                .isEqualTo(expectedNodeIds);
    }

    private void pauseNode(int nodeId) throws InterruptedException {
        cluster.sendSignal(nodeId, "STOP");
        try {
            sleepRandomInterval();
        } finally {
            cluster.sendSignal(nodeId, "CONT");
        }
    }

    private void killAllNodes() throws IOException {
        IntStream.range(0, nodeCount).forEach(nodeId -> cluster.sendSignal(nodeId, "STOP"));
        for (int nodeId = 0; nodeId < nodeCount; nodeId++) {
            cluster.killNode(nodeId);
        }
    }

    private void killAndEraseNode(int nodeId) throws IOException {
        cluster.killNode(nodeId);
        MoreFiles.deleteDirectoryContents(cluster.getDataDirectory(nodeId), RecursiveDeleteOption.ALLOW_INSECURE);
    }

    private void rollBackDisk(int nodeId) throws IOException, InterruptedException {
        Path dataDirectory = cluster.getDataDirectory(nodeId);
        Path oldCopy = cluster.directory().resolve("old-disk");
        cluster.sendSignal(nodeId, "STOP");
        Commands.Result copy = Commands.run("cp", "-a", dataDirectory.toString(), oldCopy.toString());
        cluster.sendSignal(nodeId, "CONT");
        copy.requireSuccess();
        Thread.sleep(MAX_OUTAGE_MILLIS);
        killAndEraseNode(nodeId);
        Files.move(oldCopy, dataDirectory, StandardCopyOption.REPLACE_EXISTING);
    }

    private void corruptLog(int nodeId) throws IOException {
        cluster.killNode(nodeId);
        List<Path> segments = MoreFiles.listFiles(
                        cluster.getDataDirectory(nodeId).resolve("wal"))
                .stream()
                .filter(path ->
                        path.toString().endsWith(".log") && path.toFile().length() > BLOCK_SIZE)
                .sorted()
                .toList();
        byte[] block = new byte[BLOCK_SIZE];
        random.nextBytes(block);
        try (RandomAccessFile segment = new RandomAccessFile(
                segments.get(random.nextInt(segments.size())).toFile(), "rw")) {
            segment.seek((long) (random.nextDouble() * (segment.length() - BLOCK_SIZE)));
            segment.write(block);
        }
    }

    private void sleepRandomInterval() throws InterruptedException {
        Thread.sleep(random.nextInt(MAX_OUTAGE_MILLIS));
    }
}
