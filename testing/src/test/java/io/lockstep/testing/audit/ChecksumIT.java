package io.lockstep.testing.audit;

import static io.lockstep.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import io.lockstep.testing.audit.FaultAgent.Kind;
import io.lockstep.testing.audit.FaultAgent.Scope;
import io.lockstep.testing.audit.FaultAgent.Site;
import io.lockstep.testing.process.Commands;
import io.lockstep.testing.process.TestCluster;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Plants every kind of fault at every site of real processes, each in a view of its own, and expects a checksum to reveal it. */
class ChecksumIT {
    private static final Pattern ALARM = Pattern.compile("(\\S+) ERROR .* A checksum of (\\w+) differs");

    /** The fault hits the insertion of an order, or else the change of a price. */
    private record Fault(int number, Site site, Kind kind, Scope scope, boolean isPriceChange) {
        String getViewName() {
            return "history_" + number;
        }

        String formatWrite() {
            String trigger = FaultAgent.formatTrigger(site, kind, scope, number);
            return isPriceChange
                    ? "UPDATE products_%d SET price = '%s' WHERE id = 1".formatted(number, trigger)
                    : "INSERT INTO orders_%d VALUES (100, 1, '%s')".formatted(number, trigger);
        }
    }

    @Test
    void revealsAndRepairsEveryFault(@TempDir Path agentDirectory) throws Exception {
        List<Fault> faults = listFaults();
        try (TestCluster cluster =
                TestCluster.startWithJavaOptions(FaultAgent.createJvmOption(agentDirectory), "--shards", "4")) {
            int faultlessNumber = faults.size();
            for (int number = 0; number <= faultlessNumber; number++) {
                createView(cluster, number);
            }
            Path replicaDirectory = createStoredView(cluster);
            // The checkpoints and compactions that follow a load read blocks too.
            for (Set<Path> files = Set.of(); !files.equals(listFiles(replicaDirectory)); ) {
                files = listFiles(replicaDirectory);
                writeUntilComparedTwice(cluster, faultlessNumber);
            }
            damageBlockFiles(replicaDirectory);

            Map<String, Instant> plantTimes = new HashMap<>();
            for (Fault fault : faults) {
                plantTimes.put(fault.getViewName(), Instant.now());
                cluster.execute(fault.formatWrite());
            }
            waitUntil("every fault is revealed", () -> readAlarmTimes(cluster).size() >= faults.size());

            Map<String, Instant> alarmTimes = readAlarmTimes(cluster);
            faults.forEach(fault -> System.out.printf(
                    "%s: %d ms%n",
                    fault,
                    Duration.between(plantTimes.get(fault.getViewName()), alarmTimes.get(fault.getViewName()))
                            .toMillis()));
            waitUntil(
                    "every fault is recorded",
                    () -> queryLong(cluster, "count(DISTINCT view_name) FROM lockstep.audits WHERE mismatch_count > 0")
                            == faults.size() + 1);
            assertThat(
                            queryLong(
                                    cluster,
                                    "count(*) FROM lockstep.audits WHERE view_name = 'damaged' AND detail LIKE '%node 2%is corrupt%'"))
                    .isOne();
            waitUntil(
                    "every view is repaired",
                    () -> queryLong(
                                    cluster,
                                    "count(*) FROM lockstep.audits WHERE view_name <> 'damaged' AND mismatch_count > 0 AND is_current")
                            == 0);
            Commands.runLockstep("verify", "--url", cluster.getUrl(0)).requireSuccess();
            assertThat(readAlarmTimes(cluster).keySet()).isEqualTo(plantTimes.keySet());
        }
    }

    private static List<Fault> listFaults() {
        List<Fault> faults = new ArrayList<>();
        for (Site site : Site.values()) {
            for (Scope scope : site.compareTo(Site.FRAME) < 0 ? List.of(Scope.values()) : List.of(Scope.ONE)) {
                for (Kind kind : Kind.values()) {
                    faults.add(new Fault(faults.size(), site, kind, scope, false));
                }
                faults.add(new Fault(faults.size(), site, Kind.LOST, scope, true));
            }
        }
        return faults;
    }

    private static void createView(TestCluster cluster, int number) throws SQLException {
        cluster.execute("""
                CREATE TABLE products_# (id bigint PRIMARY KEY, price text);
                CREATE TABLE orders_# (id bigint PRIMARY KEY, product_id bigint, note text);
                INSERT INTO products_# VALUES (1, 'low');
                INSERT INTO orders_# SELECT n, 1, '' FROM generate_series(1, 5) n;
                CREATE MATERIALIZED VIEW history_# AS
                  SELECT o.id, o.note, p.price FROM orders_# o JOIN products_# p ON p.id = o.product_id
                """.replace("#", Integer.toString(number)).split(";"));
    }

    /** Returns the directory of a replica that only the continuous audit reads. */
    private static Path createStoredView(TestCluster cluster) throws Exception {
        cluster.execute(
                "CREATE TABLE items (id bigint PRIMARY KEY, label text)",
                "CREATE MATERIALIZED VIEW damaged AS SELECT * FROM items",
                "SET lockstep.atomicity = 'per_key'",
                // A replica writes a checkpoint only once its log is long.
                "INSERT INTO items SELECT n, repeat('x', 5000) FROM generate_series(1, 400) n");
        long generation = queryLong(cluster, "generation FROM lockstep.view_builds WHERE view_name = 'damaged'");
        Path directory = cluster.getDataDirectory(2).resolve("views/" + generation + "-0");
        waitUntil("a checkpoint is stored", () -> Files.exists(directory.resolve("root")));
        return directory;
    }

    private static Set<Path> listFiles(Path directory) throws IOException {
        return Set.copyOf(MoreFiles.listFiles(directory));
    }

    private static void damageBlockFiles(Path directory) throws IOException {
        try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, "blocks-*")) {
            for (Path file : files) {
                try (var content = new RandomAccessFile(file.toFile(), "rw")) {
                    content.writeLong(-1);
                }
            }
        }
    }

    /** A checksum covers the changes after its first report. */
    private static void writeUntilComparedTwice(TestCluster cluster, int viewNumber) throws Exception {
        double targetCount = countEqualChecksums(cluster) + 2 * 3 * (viewNumber + 2);
        waitUntil("all replicas have been compared twice", () -> {
            cluster.execute("UPDATE products_" + viewNumber + " SET price = price || '.'");
            return countEqualChecksums(cluster) >= targetCount;
        });
    }

    private static double countEqualChecksums(TestCluster cluster) throws IOException {
        return cluster.readMetric(0, "lockstep_audit_checksums_total{outcome=\"equal\"}");
    }

    /** Only a checksum logs these lines. The continuous audit may find the same faults. */
    private static Map<String, Instant> readAlarmTimes(TestCluster cluster) throws IOException {
        Map<String, Instant> timesByViewName = new HashMap<>();
        Matcher alarm = ALARM.matcher(Files.readString(cluster.directory().resolve("node-0.log")));
        while (alarm.find()) {
            timesByViewName.putIfAbsent(alarm.group(2), Instant.parse(alarm.group(1)));
        }
        return timesByViewName;
    }

    private static long queryLong(TestCluster cluster, String selection) throws SQLException {
        try (Connection connection = cluster.connect(0);
                ResultSet result = connection.createStatement().executeQuery("SELECT " + selection)) {
            result.next();
            return result.getLong(1);
        }
    }
}
