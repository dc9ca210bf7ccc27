package io.lockstep.cli;

import io.lockstep.bench.BenchCommand;
import io.lockstep.cli.backup.BackupCommand;
import io.lockstep.cli.backup.RestoreCommand;
import io.lockstep.cli.cluster.ClusterCommand;
import io.lockstep.cli.csv.ImportCommand;
import io.lockstep.cli.demo.DemoCommand;
import io.lockstep.cli.follow.FollowCommand;
import io.lockstep.cli.node.GatewayCommand;
import io.lockstep.cli.node.NodeCommand;
import io.lockstep.sql.SqlException;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.sql.SQLException;
import java.util.Locale;
import java.util.concurrent.ExecutionException;
import org.slf4j.LoggerFactory;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.IVersionProvider;
import picocli.CommandLine.ScopeType;

/** The {@code lockstep} command. */
@Command(
        name = "lockstep",
        description = "A sharded, replicated SQL store whose joined read views are always exact.",
        scope = ScopeType.INHERIT,
        mixinStandardHelpOptions = true,
        showDefaultValues = true,
        sortOptions = false,
        usageHelpAutoWidth = true,
        versionProvider = Main.class,
        subcommands = {
            DemoCommand.class,
            ClusterCommand.class,
            NodeCommand.class,
            GatewayCommand.class,
            VerifyCommand.class,
            BenchCommand.class,
            ImportCommand.class,
            BackupCommand.class,
            RestoreCommand.class,
            FollowCommand.class,
        })
public final class Main implements IVersionProvider {
    /** Distinct from 1, with which a command reports that a check failed. */
    private static final int ERROR_EXIT_CODE = 2;

    public static void main(String[] arguments) {
        // Formatted numbers become file names, SQL and configuration, which need ASCII digits and a decimal point.
        Locale.setDefault(Locale.ROOT);
        System.exit(new CommandLine(new Main())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setExecutionExceptionHandler((error, _, _) -> reportError(error))
                .execute(arguments));
    }

    @Override
    public String[] getVersion() {
        return new String[] {"Lockstep " + Main.class.getPackage().getImplementationVersion()};
    }

    private static int reportError(Exception error) {
        Throwable cause = error instanceof ExecutionException && error.getCause() != null ? error.getCause() : error;
        switch (cause) {
            case FileSystemException failure -> System.err.println("lockstep: " + describeFailure(failure));
            case IOException _, SQLException _, IllegalArgumentException _, SqlException _ ->
                System.err.println("lockstep: " + cause.getMessage());
            default -> LoggerFactory.getLogger(Main.class).error("The command failed", cause);
        }
        return ERROR_EXIT_CODE;
    }

    private static String describeFailure(FileSystemException failure) {
        return switch (failure) {
            case NoSuchFileException _ -> failure.getFile() + " does not exist";
            case FileAlreadyExistsException _ -> "the file " + failure.getFile() + " already exists";
            case AccessDeniedException _ -> "permission denied for " + failure.getFile();
            default -> failure.toString();
        };
    }
}
