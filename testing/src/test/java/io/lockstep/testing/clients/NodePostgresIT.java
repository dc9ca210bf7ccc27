package io.lockstep.testing.clients;

import io.lockstep.testing.process.Commands;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** node-postgres, installed from the lock file. The assertions are in the script. */
final class NodePostgresIT extends ClientTestBase {
    @Test
    void runsDriverFeaturesAndReadsItsWrites() {

        Path installDirectory = Commands.PROJECT_ROOT.resolve("testing/target/node-client");
        Commands.run("cp", "-R", RESOURCE_DIRECTORY + "/node/.", installDirectory.toString())
                .requireSuccess();
        Commands.run(new ProcessBuilder("npm", "ci", "--ignore-scripts", "--no-audit")
                        .directory(installDirectory.toFile()))
                .requireSuccess();
        Commands.run("node", installDirectory.resolve("check.mjs").toString(), cluster.getUrl(0), cluster.getUrl(2))
                .requireSuccess();
    }
}
