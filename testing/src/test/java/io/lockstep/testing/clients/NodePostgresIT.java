package io.lockstep.testing.clients;

import io.lockstep.testing.process.Commands;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** node-postgres, installed from the lock file. The assertions are in the script. */
final class NodePostgresIT extends ClientTestBase {
    @Test
    void runsDriverFeaturesAndReadsItsWrites() {

        Path installDirectory = installNodeClients("node-client");
        Commands.run("node", installDirectory.resolve("check.mjs").toString(), cluster.getUrl(0), cluster.getUrl(2))
                .requireSuccess();
    }
}
