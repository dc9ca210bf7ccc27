package io.lockstep.testing.clients;

import com.google.common.collect.Lists;
import io.lockstep.testing.process.Commands;
import io.lockstep.testing.process.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.TestInstance;

/** Gives each client's test class a cluster with the schema of {@code clients/schema.sql}. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class ClientTestBase {
    static final Path RESOURCE_DIRECTORY = Commands.PROJECT_ROOT.resolve("testing/src/test/resources/clients");

    @AutoClose
    TestCluster cluster;

    @BeforeAll
    void startCluster() throws IOException, SQLException {
        cluster = TestCluster.start(TestCluster.SESSION_READS, "--shards", "8");
        createSchema(cluster.getJdbcUrl(0));
    }

    static void createSchema(String jdbcUrl) throws IOException, SQLException {
        try (Connection connection = DriverManager.getConnection(jdbcUrl);
                Statement statement = connection.createStatement()) {
            statement.execute(Files.readString(RESOURCE_DIRECTORY.resolve("schema.sql")));
        }
    }

    /** Installs the packages of the lock file, with the scripts, into a directory of the build, and returns that. */
    static Path installNodeClients(String directoryName) {
        Path installDirectory = Commands.PROJECT_ROOT.resolve("testing/target").resolve(directoryName);
        Commands.run("cp", "-R", RESOURCE_DIRECTORY + "/node/.", installDirectory.toString())
                .requireSuccess();
        Commands.run(new ProcessBuilder("npm", "ci", "--ignore-scripts", "--no-audit")
                        .directory(installDirectory.toFile()))
                .requireSuccess();
        return installDirectory;
    }

    /** Runs a script with Debian's interpreter, for which the psycopg packages are installed. */
    static void runPython(String scriptName, String... urls) {
        List<String> command = Lists.newArrayList(
                "/usr/bin/python3", RESOURCE_DIRECTORY.resolve(scriptName).toString());
        Collections.addAll(command, urls);
        Commands.run(new ProcessBuilder(command)).requireSuccess();
    }
}
