package io.lockstep.testing.faults;

import io.lockstep.client.DatabaseUrl;
import io.lockstep.testing.faults.check.CheckReport;
import io.lockstep.testing.faults.check.History;
import io.lockstep.testing.faults.history.HistoryFile;
import io.lockstep.testing.faults.workload.HistoryRecorder;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The recorder and the checker as commands, for a cluster on other machines whose faults are injected separately. */
@Command(
        name = "fault-test",
        mixinStandardHelpOptions = true,
        scope = CommandLine.ScopeType.INHERIT,
        showDefaultValues = true)
public final class FaultTestCommand {
    public static void main(String[] arguments) {
        System.exit(new CommandLine(new FaultTestCommand()).execute(arguments));
    }

    @Command(name = "record", description = "Create the ledger schema and record client operations.")
    void recordHistory(
            @Option(
                            names = "--url",
                            paramLabel = "URL",
                            required = true,
                            defaultValue = "${env:LOCKSTEP_URL}",
                            description = "A libpq URL with every node.")
                    String url,
            @Option(
                            names = "--duration",
                            paramLabel = "SECONDS",
                            defaultValue = "300",
                            description = "All nodes must be up when it ends.")
                    int durationSeconds,
            @Option(names = "--clients", paramLabel = "N", defaultValue = "32") int clientCount,
            @Option(names = "--seed", paramLabel = "N", defaultValue = "1") long seed,
            @Option(names = "--skip-admin", description = "Send no rebuilds, schema changes or membership changes.")
                    boolean skipsAdmin,
            @Parameters(paramLabel = "HISTORY_FILE") Path historyPath)
            throws IOException, InterruptedException {
        try (HistoryRecorder recorder = new HistoryRecorder(DatabaseUrl.parse(url), historyPath, seed)) {
            recorder.createSchema();
            recorder.startClients(clientCount);
            if (!skipsAdmin) {
                recorder.startAdminClients();
            }
            System.out.println("Recording for " + durationSeconds + " s");
            Thread.sleep(Duration.ofSeconds(durationSeconds));
            recorder.finishRecording();
        }
    }

    @Command(
            name = "check",
            description = "Check a history against each promise. Exits with 1 after a violation or too few checks.")
    int checkHistory(
            @Option(
                            names = "--skip-admin",
                            description = "The history was recorded with this option, so it has no rebuilds.")
                    boolean skipsAdmin,
            @Parameters(paramLabel = "HISTORY_FILE") Path historyPath)
            throws IOException {
        CheckReport report = CheckReport.checkHistory(new History(HistoryFile.readOperations(historyPath)));
        System.out.print(report.text());
        return (skipsAdmin ? report.excludeRebuilds() : report).hasPassed() ? 0 : 1;
    }
}
