package io.lockstep.cli.follow;

import static com.google.common.base.Preconditions.checkArgument;

import io.lockstep.client.DatabaseUrl;
import io.lockstep.client.UrlOption;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code lockstep follow} and its subcommands. */
@Command(name = "follow", description = "Copy a PostgreSQL database, and apply its transactions until stopped.")
@SuppressWarnings("NullAway.Init") // picocli sets the mixin.
public final class FollowCommand implements Callable<Integer> {
    /** The addresses of both servers. */
    static final class Urls {
        @Option(
                names = "--source",
                showDefaultValue = Visibility.NEVER,
                paramLabel = "POSTGRES_URL",
                description = "The libpq URL of the PostgreSQL database. Default: LOCKSTEP_SOURCE_URL.")
        @Nullable
        String source = System.getenv("LOCKSTEP_SOURCE_URL");

        @Mixin
        UrlOption target;

        DatabaseUrl parseSourceUrl() {
            if (source == null) {
                throw new IllegalArgumentException(
                        "missing the option --source or the environment variable LOCKSTEP_SOURCE_URL");
            }
            return DatabaseUrl.parse(source);
        }

        int runConnected(Action action) throws SQLException, InterruptedException {
            DatabaseUrl sourceUrl = parseSourceUrl();
            try (Mirror mirror = new Mirror(target.parseUrl(), 0);
                    Source connected = mirror.connectToSource(sourceUrl)) {
                return action.run(connected, mirror);
            }
        }
    }

    /** Returns the exit code. */
    interface Action {
        int run(Source source, Mirror mirror) throws SQLException, InterruptedException;
    }

    @Mixin
    Urls urls;

    @Option(
            names = "--exclude-table",
            paramLabel = "[SCHEMA.]TABLE",
            description = "A table not to follow. May be repeated.")
    List<String> excludedNames = new ArrayList<>();

    @Option(
            names = "--recopy-table",
            paramLabel = "[SCHEMA.]TABLE",
            description = "A followed table to copy again first. May be repeated.")
    List<String> recopiedNames = new ArrayList<>();

    @Option(names = "--jobs", description = "Number of connections that copy tables.")
    int connectionCount = 4;

    @Override
    public Integer call() throws SQLException, InterruptedException {
        checkArgument(connectionCount > 0, "--jobs must be positive, but is %s", connectionCount);
        new Follower(urls.parseSourceUrl(), urls.target.parseUrl(), excludedNames, recopiedNames, connectionCount)
                .run();
        return 0;
    }

    @Command(name = "status", description = "Print how far the cluster is behind the source.")
    int printStatus(@Mixin Urls addresses) throws SQLException, InterruptedException {
        return addresses.runConnected((source, mirror) -> {
            Mirror.Progress progress = mirror.fetchProgress()
                    .orElseThrow(() -> new CannotFollowException("this cluster does not follow a PostgreSQL server"));
            System.out.println(
                    "phase: " + progress.phase().name().toLowerCase(Locale.ROOT).replace('_', ' '));
            if (progress.phase() == Mirror.Phase.FOLLOWING) {
                System.out.println("applied LSN: " + Sql.formatLsn(progress.appliedLsn()));
                System.out.println("bytes behind: " + Math.max(0, source.fetchCurrentLsn() - progress.appliedLsn()));
                System.out.println(
                        "last source commit: " + Objects.requireNonNullElse(progress.sourceCommitTime(), "none"));
            }
            System.out.println("slot " + source.slotName() + ": "
                    + source.fetchSlot()
                            .map(slot -> slot.isLost()
                                    ? "lost"
                                    : (slot.isActive() ? "in use" : "not in use") + ", retains " + slot.retainedBytes()
                                            + " bytes")
                            .orElse("absent"));
            return 0;
        });
    }

    @Command(
            name = "compare",
            description = "Compare every row with the source, while both keep running. Exit with 1 if they differ.")
    int compareTables(@Mixin Urls addresses) throws SQLException, InterruptedException {
        return addresses.runConnected((source, mirror) -> new Comparison(source, mirror).compareTables() ? 0 : 1);
    }

    @Command(
            name = "cutover",
            description =
                    "Make the source refuse writes, add its constraints and sequences, and allow writes to the cluster.")
    int cutOver(
            @Mixin Urls addresses,
            @Option(names = "--skip-unsupported", description = "Omit the definitions that Lockstep refuses.")
                    boolean skipsUnsupported,
            @Option(names = "--dry-run", description = "Only check and print the definitions.") boolean isDryRun)
            throws SQLException, InterruptedException {
        return addresses.runConnected((source, mirror) -> {
            new Cutover(source, mirror).cutOver(skipsUnsupported, isDryRun);
            return 0;
        });
    }

    @Command(name = "cancel", description = "Stop following for good, and drop the replication slot.")
    int cancelFollowing(@Mixin Urls addresses) throws SQLException, InterruptedException {
        return addresses.runConnected((source, mirror) -> {
            new Cutover(source, mirror).cancel();
            return 0;
        });
    }
}
