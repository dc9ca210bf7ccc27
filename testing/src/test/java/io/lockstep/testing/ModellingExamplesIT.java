package io.lockstep.testing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lockstep.testing.process.Commands;
import io.lockstep.testing.process.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** Runs the SQL of docs/modelling.md and checks its {@code -- returns} and {@code -- fails with} comments. */
class ModellingExamplesIT {
    private static final Pattern SQL_BLOCK = Pattern.compile("```sql(.*?)```", Pattern.DOTALL);
    private static final Pattern STATEMENT =
            Pattern.compile("(?<sql>[^;]+);(?: -- fails with (?<state>\\w+)| -- returns (?<value>\\w+))?");

    @Test
    void runsEveryExampleWithItsStatedResult() throws IOException, SQLException {
        String page = Files.readString(Commands.PROJECT_ROOT.resolve("docs/modelling.md"));
        List<MatchResult> examples = SQL_BLOCK
                .matcher(page)
                .results()
                .flatMap(block -> STATEMENT.matcher(block.group(1)).results())
                .toList();
        assertThat(examples).isNotEmpty();
        try (TestCluster cluster = TestCluster.start("--shards", "4");
                Connection connection = cluster.connect(0);
                Statement statement = connection.createStatement()) {
            for (MatchResult example : examples) {
                String sql = example.group("sql");
                if (example.group("state") != null) {
                    assertThatThrownBy(() -> statement.execute(sql))
                            .as(sql)
                            .hasFieldOrPropertyWithValue("SQLState", example.group("state"));
                } else if (example.group("value") != null) {
                    ResultSet rows = statement.executeQuery(sql);
                    assertThat(rows.next() ? rows.getString(1) : null).as(sql).isEqualTo(example.group("value"));
                } else {
                    statement.execute(sql);
                }
            }
        }
    }
}
