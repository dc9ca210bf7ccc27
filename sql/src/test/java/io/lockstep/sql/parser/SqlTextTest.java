package io.lockstep.sql.parser;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.sql.type.SqlType;
import org.junit.jupiter.api.Test;

final class SqlTextTest {
    @Test
    void splitsOnlyAtSemicolonTokens() {
        assertThat(SqlText.split("SELECT ';', $a$;$a$, \";\", E'\\';' /* ; */;; -- ;\n;END"))
                .containsExactly("SELECT ';', $a$;$a$, \";\", E'\\';' /* ; */", "END");
    }

    @Test
    void shapeKeepsOrdinalsAndTypedLiterals() {
        SqlText.Shape shape = SqlText.normalize(
                "SELECT a, date '2030-01-01' FROM t WHERE a IN (7, 5000000000) AND b = 'it''s' ORDER BY 2, 1 LIMIT 1.0");
        assertThat(shape.sql())
                .isEqualToIgnoringWhitespace(
                        "SELECT a, date '2030-01-01' FROM t WHERE a IN ($1, $2) AND b = $3 ORDER BY 2, 1 LIMIT $4");
        assertThat(shape.literals()).containsExactly("7", "5000000000", "it's", "1.0");
        assertThat(shape.types()).containsExactly(SqlType.INTEGER, SqlType.BIGINT, SqlType.UNKNOWN, SqlType.NUMERIC);
    }

    @Test
    void parameterizedAndSchemaStatementsHaveNoShape() {
        assertThat(SqlText.normalize("SELECT $1 + 1")).isNull();
        assertThat(SqlText.normalize("CREATE TABLE t (a int CHECK (a > 1))")).isNull();
    }
}
