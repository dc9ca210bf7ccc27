package io.lockstep.testing.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.client.DatabaseUrl;
import io.lockstep.testing.faults.FaultInjector.Fault;
import io.lockstep.testing.faults.check.CheckReport;
import io.lockstep.testing.faults.check.History;
import io.lockstep.testing.faults.history.HistoryFile;
import io.lockstep.testing.faults.workload.HistoryRecorder;
import io.lockstep.testing.process.Commands;
import io.lockstep.testing.process.TestCluster;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Injects every kind of fault into real processes under load, and checks the recorded history. The system properties
 * {@code faults.nodes}, {@code faults.rounds}, {@code faults.rate} and {@code faults.seed} select a larger run.
 */
class FaultIT {
    private static final int CLUSTER_SIZE = Integer.getInteger("faults.nodes", 3);
    private static final int ROUND_COUNT = Integer.getInteger("faults.rounds", 1);
    private static final int BACKGROUND_RATE = Integer.getInteger("faults.rate", 500);
    private static final long SEED = Long.getLong("faults.seed", 1);

    @Test
    void keepsEveryPromiseUnderFaults() throws Exception {
        Path historyPath = Commands.PROJECT_ROOT.resolve("testing/target/fault-history-" + SEED + ".jsonl");
        try (TestCluster cluster = TestCluster.startFullSpeed(
                "--nodes=" + CLUSTER_SIZE,
                "--dead-node-timeout-seconds=" + FaultInjector.DEAD_NODE_TIMEOUT.toSeconds())) {
            String url = cluster.getUrl(IntStream.range(0, CLUSTER_SIZE).toArray());
            System.out.printf("Cluster in %s, history in %s%n", cluster.directory(), historyPath);
            Commands.runLockstep("bench", "load", "--url", url, "--customers=1000", "--best-seller-orders=10000")
                    .requireSuccess();
            List<String> wrongAnswers = recordHistory(cluster, url, historyPath);

            History history = new History(HistoryFile.readOperations(historyPath));
            CheckReport report = CheckReport.checkHistory(history);
            System.out.print(report.text());
            assertThat(report.hasPassed()).as(report.text()).isTrue();
            assertThat(wrongAnswers).isEmpty();
            Commands.runLockstep("verify", "--url", url).requireSuccess();
        }
    }

    private static List<String> recordHistory(TestCluster cluster, String url, Path historyPath) throws Exception {
        try (HistoryRecorder recorder = new HistoryRecorder(DatabaseUrl.parse(url), historyPath, SEED);
                BackgroundLoad load = new BackgroundLoad(url, BACKGROUND_RATE)) {
            recorder.createSchema();
            recorder.startClients(4 * CLUSTER_SIZE);
            recorder.startAdminClients();
            Random random = new Random(SEED);
            FaultInjector injector = new FaultInjector(cluster, CLUSTER_SIZE, random);
            for (int round = 0; round < ROUND_COUNT; round++) {
                List<Fault> faults = Arrays.asList(Fault.values());
                Collections.shuffle(faults, random);
                for (Fault fault : faults) {
                    injector.injectFault(fault);
                }
            }
            recorder.finishRecording();
            return load.collectWrongAnswers();
        }
    }
}
