package io.lockstep.testing.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.testing.process.TestCluster;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A running node that reads a corrupt block of its table store exits, and its next start recovers the tables. */
class CorruptStoreIT {
    private static final int ROW_COUNT = 60_000;
    private static final String CHECKSUM_QUERY = "SELECT count(*), sum(id), sum(length(body)) FROM documents";

    @Test
    @Timeout(600)
    void givesNoWrongAnswerAndRecoversAtTheNextStart() throws Exception {
        try (TestCluster cluster = TestCluster.start("--shards=4", "--node-memory", "768m")) {
            // More than the memtables and the block cache hold.
            cluster.execute(
                    "CREATE TABLE documents (id bigint PRIMARY KEY, body text)",
                    "SET lockstep.atomicity = 'per_key'",
                    "INSERT INTO documents SELECT id, repeat(md5(id::text), 32) FROM generate_series(1, " + ROW_COUNT
                            + ") id");
            String expected = ROW_COUNT + "," + (long) ROW_COUNT * (ROW_COUNT + 1) / 2 + "," + ROW_COUNT * 1024L;

            while (!cluster.getStatus().get(2).get("state").asText().equals("down")) {
                corruptTableFiles(cluster);
                try (SqlSession session = new SqlSession(cluster.connect(2))) {
                    assertThat(session.query(CHECKSUM_QUERY)).isEqualTo(expected);
                } catch (SQLException e) {
                    assertThat(e.getSQLState()).as(e.getMessage()).startsWith("08");
                }
            }
            assertThat(cluster.directory().resolve("node-2.log")).content().contains("is corrupt");

            cluster.startStoppedNodes();
            try (SqlSession session = new SqlSession(cluster.connect(2))) {
                // A new cut needs a majority, so the transaction takes its cut first.
                session.execute("BEGIN READ ONLY", "SELECT id FROM documents WHERE id = 1");
                cluster.killNode(0);
                cluster.killNode(1);
                assertThat(session.query(CHECKSUM_QUERY))
                        .as("from the recovered replicas alone")
                        .isEqualTo(expected);
            }
        }
    }

    private static void corruptTableFiles(TestCluster cluster) throws IOException {
        cluster.sendSignal(2, "STOP");
        try (Stream<Path> paths = Files.walk(cluster.getDataDirectory(2).resolve("stores"))) {
            for (Path path : paths.filter(path -> path.toString().matches(".*/shards.*\\.sst"))
                    .toList()) {
                try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
                    for (long offset = 0; offset < file.length() / 2; offset += 4096) {
                        file.seek(offset);
                        file.writeLong(-1);
                    }
                }
            }
        } finally {
            cluster.sendSignal(2, "CONT");
        }
    }
}
