package io.lockstep.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;

/** Rare statements, with the results that PostgreSQL 18 gives under locale C. */
class SqlDifferenceSimulationTest extends ScriptedSimulationBase {
    @ParameterizedTest(name = "{0}")
    @CsvFileSource(resources = "/sql-differences.csv", delimiterString = " | ", quoteCharacter = '`')
    void statementHasTheResultOfPostgres(String name, String statements, String expected, String knownWrongResult) {
        ScriptedSession session = startCluster();
        session.execute(
                "SET lockstep.atomicity = 'per_key'",
                "CREATE SEQUENCE ids",
                "CREATE TABLE items (id int PRIMARY KEY, v bigint)",
                "INSERT INTO items VALUES (1, 0), (2, 0)");
        List<String> queries = Splitter.on("; ").splitToList(statements);
        queries.subList(0, queries.size() - 1).forEach(session::execute);
        String result = session.query(queries.getLast());

        if (!knownWrongResult.equals("-")) {
            knownBug.expectFailure("but was: \"" + knownWrongResult + "\"");
        }
        assertThat(result).as(name).isEqualTo(expected);
    }
}
