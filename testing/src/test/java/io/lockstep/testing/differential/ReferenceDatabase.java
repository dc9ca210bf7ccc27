package io.lockstep.testing.differential;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.UncheckedIOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The PostgreSQL side of a comparison. A trigger on each table reports the rows that a statement is about to write, and
 * can skip them. So PostgreSQL, not Lockstep, tells whether a statement spans shard key values or has the size of a bulk write.
 */
record ReferenceDatabase(StatementClient client) {
    static final String TRIGGER_FUNCTION = """
            CREATE FUNCTION report_row() RETURNS trigger LANGUAGE plpgsql AS $$
            DECLARE
              written_keys text[] := nullif(current_setting('differential.written_keys', true), '');
            BEGIN
              RAISE NOTICE '%', jsonb_build_object('table', TG_TABLE_NAME, 'old', OLD, 'new', NEW);
              IF written_keys IS NOT NULL AND (coalesce(OLD.k0, NEW.k0)::text = ANY (written_keys)) IS NOT TRUE THEN
                RETURN NULL;
              ELSIF TG_OP = 'DELETE' THEN
                RETURN OLD;
              END IF;
              RETURN NEW;
            END $$""";

    private static final ObjectMapper JSON = new ObjectMapper();

    /** A row that a statement was about to write. An insertion has no {@code oldRow} and a deletion no {@code newRow}. */
    record RowWrite(String tableName, JsonNode oldRow, JsonNode newRow) {
        Set<String> getShardKeys() {
            return Stream.of(oldRow, newRow)
                    .filter(JsonNode::isObject)
                    .map(row -> row.get("k0").asText())
                    .collect(Collectors.toSet());
        }
    }

    static String formatTrigger(String tableName) {
        return "CREATE TRIGGER report_row BEFORE INSERT OR UPDATE OR DELETE ON " + tableName
                + " FOR EACH ROW WHEN (pg_trigger_depth() = 0) EXECUTE FUNCTION report_row()";
    }

    static List<RowWrite> parseRowWrites(Outcome outcome) {
        List<RowWrite> writes = new ArrayList<>();
        for (String message : outcome.messages()) {
            if (message.startsWith("{")) {
                try {
                    JsonNode report = JSON.readTree(message);
                    writes.add(new RowWrite(report.get("table").asText(), report.get("old"), report.get("new")));
                } catch (JsonProcessingException e) {
                    throw new UncheckedIOException(e);
                }
            }
        }
        return writes;
    }

    Outcome executeAndRollBack(Request request, boolean isInBlock) throws SQLException {
        return executeAndRollBack(request, isInBlock, "");
    }

    /** Skips every row, so that no constraint violation ends the statement before it has reported all of them. */
    Outcome executeWithoutWriting(Request request, boolean isInBlock) throws SQLException {
        return executeAndRollBack(request, isInBlock, "{}");
    }

    /** Replaces the rows of {@code tables}, which also checks {@code contents} against all constraints. */
    void replaceContents(List<Relation> tables, Contents contents) throws SQLException {
        for (Relation table : tables.reversed()) {
            client.execute("DELETE FROM " + table.name()).requireSuccess();
        }
        for (String insert : contents.formatInserts(tables)) {
            client.execute(insert).requireSuccess();
        }
    }

    /** Puts the open block into the failed state. */
    void failBlock() throws SQLException {
        assertThat(client.execute("SELECT 1 / 0").isSuccess()).isFalse();
    }

    private Outcome executeAndRollBack(Request request, boolean isInBlock, String writtenKeys) throws SQLException {
        client.execute(isInBlock ? "SAVEPOINT trial" : "BEGIN").requireSuccess();
        setWrittenKeys(writtenKeys);
        Outcome outcome = client.execute(request);
        client.execute(isInBlock ? "ROLLBACK TO trial; RELEASE trial" : "ROLLBACK")
                .requireSuccess();
        return outcome;
    }

    private void setWrittenKeys(String array) throws SQLException {
        client.execute("SET LOCAL differential.written_keys = " + Parameter.quoteLiteral(array))
                .requireSuccess();
    }
}
