package io.lockstep.testing.process;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** A real PostgreSQL server in a temporary directory, with collation C and time zone UTC: the definition of right. */
public final class TestPostgres implements AutoCloseable {
    private static final boolean IS_ROOT = System.getProperty("user.name").equals("root");

    private final Path directory = Files.createTempDirectory("lockstep-postgres");
    private final PortRange ports = PortRange.reserve();
    private final Thread shutdownHook = new Thread(this::stop);

    private TestPostgres() throws IOException {}

    public static TestPostgres start() throws IOException {
        return start(/* foldsUnicodeCase= */ true);
    }

    public static TestPostgres start(boolean foldsUnicodeCase) throws IOException {
        TestPostgres server = new TestPostgres();
        if (IS_ROOT) {
            Commands.run("chown", "nobody", server.directory.toString()).requireSuccess();
        }
        server.runServerProgram(
                "initdb",
                "--username=postgres",
                "--auth=trust",
                "--encoding=UTF8",
                "--locale=C",
                "--lc-ctype=" + (foldsUnicodeCase ? "C.UTF-8" : "C"),
                "--no-sync");
        Runtime.getRuntime().addShutdownHook(server.shutdownHook);
        server.startServer();
        return server;
    }

    /** Ends the server without a checkpoint, and starts it again. */
    public void crashAndRestart() {
        stop();
        startServer();
    }

    private void startServer() {
        runServerProgram(
                "pg_ctl",
                "start",
                "--wait",
                "--log=server.log",
                "--options=-p " + ports.firstPort()
                        + " -c unix_socket_directories= -c fsync=off -c timezone=UTC -c jit=off -c wal_level=logical");
    }

    /** Returns the path of a PostgreSQL program such as {@code psql} or {@code pgbench}. */
    public static String findProgram(String name) {
        return Commands.run("pg_config", "--bindir").requireSuccess().strip() + "/" + name;
    }

    public String getUrl() {
        return "postgresql://postgres@127.0.0.1:" + ports.firstPort() + "/postgres";
    }

    public String getJdbcUrl() {
        return "jdbc:postgresql://127.0.0.1:" + ports.firstPort() + "/postgres?user=postgres";
    }

    public Connection connect() throws SQLException {
        return DriverManager.getConnection(getJdbcUrl());
    }

    @Override
    public void close() throws IOException {
        try (ports) {
            stop();
            Runtime.getRuntime().removeShutdownHook(shutdownHook);
            MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }

    private void stop() {
        runServerProgram("pg_ctl", "stop", "--mode=immediate");
    }

    private void runServerProgram(String name, String... arguments) {
        // PostgreSQL refuses to run as root.
        List<String> command = new ArrayList<>(IS_ROOT ? List.of("runuser", "-u", "nobody", "--") : List.of());
        Collections.addAll(command, findProgram(name), "--pgdata=data");
        Collections.addAll(command, arguments);
        Commands.run(new ProcessBuilder(command).directory(directory.toFile())).requireSuccess();
    }
}
