package io.lockstep.cli.follow;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.lockstep.cli.transfer.Database;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The definition of a table of the source. The cluster stores as JSON the one that its own table matches.
 *
 * @param fileNode changes when the table is rewritten or truncated
 * @param problem why the table cannot be followed, as a predicate of a sentence
 * @param columns in the order of replicated rows, which have no generated columns
 */
record SourceTable(
        long oid,
        String schema,
        String name,
        long fileNode,
        String keyName,
        List<Integer> keyColumnNumbers,
        boolean isPublished,
        @Nullable String problem,
        List<Column> columns) {
    static final String STAGING_PREFIX = "lockstep_copy_";
    private static final ObjectMapper JSON = new ObjectMapper();

    /**
     * A column. Its {@code type} in Lockstep is text if the source has an {@code unsupportedType}.
     *
     * @param version changes with each change of the column's definition
     * @param castType the type without its modifier, since a cast to that would shorten a value silently
     * @param missingValue the value of the rows that are older than the column, until the table is rewritten
     */
    record Column(
            int number,
            String name,
            String version,
            long typeOid,
            int typmod,
            String type,
            String castType,
            @Nullable String unsupportedType,
            @Nullable String missingValue) {
        String formatName() {
            return Database.quoteIdentifier(name);
        }

        PgOutput.Column toReplicatedColumn() {
            return new PgOutput.Column(name, typeOid, typmod);
        }
    }

    static SourceTable parseJson(String json) {
        try {
            return JSON.readValue(json, SourceTable.class);
        } catch (JsonProcessingException e) {
            throw new UncheckedIOException(e);
        }
    }

    String toJson() {
        return JSON.valueToTree(this).toString();
    }

    String formatName() {
        return formatSibling(name);
    }

    /** Returns the name under which the table is hidden from applications until it is complete. */
    String formatStagingName() {
        return formatSibling(STAGING_PREFIX + oid);
    }

    String formatSibling(String localName) {
        return Database.quoteIdentifier(schema) + "." + Database.quoteIdentifier(localName);
    }

    String formatColumns() {
        return columns.stream().map(Column::formatName).collect(Collectors.joining(", "));
    }

    String formatKeyColumns() {
        return listKeyColumns().stream().map(Column::formatName).collect(Collectors.joining(", "));
    }

    boolean matchesAny(Collection<String> names) {
        return names.contains(schema + "." + name) || (schema.equals("public") && names.contains(name));
    }

    Optional<Column> findColumn(int number) {
        return columns.stream().filter(column -> column.number == number).findFirst();
    }

    Optional<Column> findColumn(String columnName) {
        return columns.stream().filter(column -> column.name.equals(columnName)).findFirst();
    }

    List<Column> listKeyColumns() {
        return keyColumnNumbers.stream()
                .map(number -> findColumn(number).orElseThrow())
                .toList();
    }

    int[] listKeyIndexes() {
        return listKeyColumns().stream().mapToInt(columns::indexOf).toArray();
    }

    List<PgOutput.Column> listReplicatedColumns() {
        return columns.stream().map(Column::toReplicatedColumn).toList();
    }

    SourceTable withColumns(List<Column> newColumns) {
        return new SourceTable(
                oid, schema, name, fileNode, keyName, keyColumnNumbers, isPublished, problem, newColumns);
    }
}
