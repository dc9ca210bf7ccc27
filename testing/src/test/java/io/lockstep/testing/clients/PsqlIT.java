package io.lockstep.testing.clients;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.lockstep.testing.process.Commands;
import io.lockstep.testing.process.TestPostgres;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class PsqlIT extends ClientTestBase {
    @AutoClose
    private TestPostgres postgres;

    @BeforeAll
    void startPostgres() throws IOException, SQLException {
        postgres = TestPostgres.start();
        createSchema(postgres.getJdbcUrl());
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "\\d",
                "\\dt",
                "\\dt o*",
                "\\dm",
                "\\di",
                "\\ds",
                "\\dv",
                "\\df",
                "\\d orders",
                "\\d customers",
                "\\d order_history",
                "\\d orders_pkey",
                "\\d order_history_by_customer"
            })
    void describesSchemaAsPostgresDoes(String command) {
        String expected = runPsql(postgres.getUrl(), command).replace("|postgres", "|lockstep");
        assertThat(runPsql(cluster.getUrl(1), command)).isEqualTo(expected);
    }

    @Test
    void listsDatabaseObjects() {
        assertThat(runPsql(
                        cluster.getUrl(0),
                        "\\l",
                        "\\dn",
                        "\\dt+",
                        "\\du",
                        "\\d+ order_history",
                        "\\d customers_customer_id_seq"))
                .contains(
                        "lockstep|lockstep|UTF8",
                        "public|lockstep",
                        "lockstep|Superuser",
                        "JOIN customers c USING",
                        "bigint|1000|");
    }

    @Test
    void copiesFileInAndOut(@TempDir Path directory) throws IOException {
        Path input =
                Files.writeString(directory.resolve("in.csv"), "customer_id,name\n11,\"Lovelace, Ada\"\n12,Grace\n");
        Path output = directory.resolve("out.csv");
        runPsql(
                cluster.getUrl(2),
                "SET lockstep.atomicity = 'per_key'",
                "\\copy customers FROM " + input + " csv header",
                "\\copy (SELECT * FROM customers WHERE customer_id > 10 ORDER BY 1) TO " + output
                        + " WITH (FORMAT csv, HEADER)");
        assertThat(output).hasSameTextualContentAs(input);
    }

    private static String runPsql(String url, String... commands) {
        List<String> arguments = Lists.newArrayList(
                TestPostgres.findProgram("psql"), "--no-psqlrc", "--no-align", "--set=ON_ERROR_STOP=1", url);
        Stream.of(commands).forEach(command -> arguments.add("--command=" + command));
        return Commands.run(new ProcessBuilder(arguments)).requireSuccess();
    }
}
