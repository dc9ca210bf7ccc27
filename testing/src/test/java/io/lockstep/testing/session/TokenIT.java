package io.lockstep.testing.session;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import io.lockstep.gateway.token.Token;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.sql.DriverManager;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Properties;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TokenIT extends TwoSessionFixture {
    @Test
    void readWithTokenReflectsTheWriteOnAnotherNode() throws Exception {
        long previousCut = 0;
        for (int balance = 0; balance < 200; balance++) {
            first.execute(bind("UPDATE accounts SET balance = " + balance + " WHERE id = @"));
            second.mergeToken(first);

            assertThat(second.query(bind("SELECT balance FROM balances WHERE id = @")))
                    .isEqualTo(Integer.toString(balance));
            long cut = Long.parseLong(second.query("SHOW lockstep.read_cut"));
            assertThat(cut).isGreaterThan(previousCut);
            previousCut = cut;
        }
    }

    @Test
    void latestConsistencyNeedsNoToken() throws Exception {
        second.execute("SET lockstep.read_consistency = 'latest'");
        for (int balance = 0; balance < 100; balance++) {
            first.execute(bind("UPDATE accounts SET balance = " + balance + " WHERE id = @"));

            assertThat(second.query(bind("SELECT balance FROM balances WHERE id = @")))
                    .isEqualTo(Integer.toString(balance));
        }
    }

    @Test
    void readPositionsCoverTheCommitPosition() throws Exception {
        List<String> commit = Splitter.on(':').splitToList(first.query("SHOW lockstep.commit_position"));
        assertThat(first.query(bind("SELECT lockstep.shard_of(@)"))).isEqualTo(commit.getFirst());
        assertThat(first.query("SHOW lockstep.token")).isEqualTo(first.getToken());

        assertThat(first.query(bind("SELECT balance FROM balances WHERE id = @")))
                .isEqualTo("100");

        List<String> positions = Splitter.on(',').splitToList(first.query("SHOW lockstep.read_positions"));
        assertThat(positions).hasSize(8);
        assertThat(Long.parseLong(positions.get(Integer.parseInt(commit.getFirst()))))
                .isGreaterThanOrEqualTo(Long.parseLong(commit.getLast()));
    }

    @Test
    void uncoveredTokenTimesOutReadsAndWritesUntilTheSessionIsReplaced() throws Exception {
        int otherShard = (Integer.parseInt(first.query(bind("SELECT lockstep.shard_of(@)"))) + 1) % 8;
        Token future = new Token();
        future.addPosition(otherShard, 1L << 40);
        long clusterId =
                ByteBuffer.wrap(Base64.getUrlDecoder().decode(first.getToken())).getLong(1);
        first.execute(
                "SET lockstep.wait_timeout = '50ms'",
                "BEGIN",
                "SET lockstep.token = '" + future.encode(clusterId) + "'",
                "ROLLBACK");

        first.assertFails("55P03", bind("SELECT * FROM balances WHERE id = @"), "shard " + otherShard);
        first.assertFails("55P03", bind("UPDATE accounts SET balance = 1 WHERE id = @"), "shard " + otherShard);

        first.execute("SET lockstep.session = ''");
        assertThat(first.query(bind("SELECT balance FROM accounts WHERE id = @")))
                .isEqualTo("100");
    }

    @Test
    void tokenIsAcceptedAtConnectionStartAndBySetConfig() throws Exception {
        first.execute(bind("UPDATE accounts SET balance = 7 WHERE id = @"));
        Properties properties = new Properties();
        properties.setProperty("options", "-c lockstep.token=" + first.getToken());
        try (SqlSession third = new SqlSession(DriverManager.getConnection(cluster.getJdbcUrl(2), properties))) {
            assertThat(third.getToken()).isEqualTo(first.getToken());
        }
        assertThat(second.query("SELECT set_config('lockstep.session', '" + first.getToken() + "', false)"))
                .isEqualTo(first.getToken());
        second.assertFails("22023", "SET lockstep.token = 'not a token'");
    }

    @Test
    void systemViewsDescribeTheCluster() throws Exception {
        assertThat(first.query("SELECT count(*), count(leader_node_id), min(shard_id) FROM lockstep.shards"))
                .isEqualTo("8,8,0");
        assertThat(first.query("SELECT sql_port FROM lockstep.nodes WHERE node_id = 2"))
                .isEqualTo(Integer.toString(cluster.getSqlPort(2)));
        assertThat(first.query("SELECT count(*) FROM lockstep.view_positions WHERE view_name = 'history'"))
                .isEqualTo("32");
        assertThat(first.query("SELECT view_name FROM lockstep.view_builds WHERE state = 'active' ORDER BY 1"))
                .isEqualTo("balances;history");
    }

    @Test
    void pipelinedForwardedReadsAreOrderedAndNeverGoBackward() throws Exception {
        first.execute(
                bind("INSERT INTO entries SELECT @, n FROM generate_series(0, 15) n"),
                "CREATE INDEX history_by_id ON history (id, account)");
        for (int nodeId = 0; nodeId < 3; nodeId++) {
            try (WireClient reader = new WireClient(cluster.getUrl(nodeId));
                    WireClient writer = new WireClient(cluster.getUrl(0))) {
                long finalBalance =
                        Long.parseLong(first.query(bind("SELECT balance + 100 FROM accounts WHERE id = @")));
                IntStream.range(0, 100)
                        .forEach(_ ->
                                writer.addMessage('Q', bind("UPDATE accounts SET balance = balance + 1 WHERE id = @")));
                writer.flush();
                IntStream.range(0, 16)
                        .forEach(id -> reader.addParse(
                                "s" + id, bind("SELECT id, balance FROM history WHERE account = @ AND id = " + id)));
                for (long balance = 0; balance < finalBalance; ) {
                    balance = checkPipelinedReads(reader, balance);
                }
            }
        }
        first.execute("DROP INDEX history_by_id");
    }

    private static long checkPipelinedReads(WireClient reader, long previousBalance) throws IOException {
        for (int id = 0; id < 16; id++) {
            reader.addBind("", "s" + id, true);
            reader.addMessage('E', "", 0);
            reader.addMessage('S');
        }
        long balance = previousBalance;
        for (int id = 0; id < 16; id++) {
            String dataRow =
                    Iterables.getOnlyElement(Iterables.filter(reader.readUntilReady(), reply -> reply.startsWith("D")));
            ByteBuffer row = ByteBuffer.wrap(HexFormat.of().parseHex(dataRow.substring(1)));
            assertThat(row.getInt(6)).isEqualTo(id);
            assertThat(row.getLong(14)).isGreaterThanOrEqualTo(balance);
            balance = row.getLong(14);
        }
        return balance;
    }
}
