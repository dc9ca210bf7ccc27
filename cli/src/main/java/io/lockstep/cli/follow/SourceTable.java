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
 * @param lastColumnNumber also counts generated and dropped columns
 * @param keyOid changes when the primary key is dropped and added again
 * @param keyColumnNumbers empty for a table without a primary key
 * @param hasFullIdentity whether the stream has the whole old row of an update or deletion
 * @param lookupColumnNumber without a primary key, the first column of one of its indexes
 * @param problem why the table cannot be followed, as a predicate of a sentence
 * @param columns in the order of replicated rows, which have no generated columns
 */
record SourceTable(
        long oid,
        String schema,
        String name,
        long fileNode,
        int lastColumnNumber,
        long keyOid,
        String keyName,
        List<Integer> keyColumnNumbers,
        boolean isPublished,
        boolean hasFullIdentity,
        @Nullable Integer lookupColumnNumber,
        boolean isPartitioned,
        List<Partition> partitions,
        @Nullable String problem,
        List<Column> columns) {
    static final String STAGING_PREFIX = "lockstep_copy_";
    static final String LOOKUP_INDEX_PREFIX = "lockstep_lookup_";
    private static final ObjectMapper JSON = new ObjectMapper();

    /**
     * A column. Its {@code type} in Lockstep is text if the source has an {@code unsupportedType}.
     *
     * @param version changes with each {@code ALTER COLUMN TYPE}, and with some other changes of the column
     * @param typeElements what the text of stored values depends on: each label of an enum with its OID, or the attributes of a composite type
     * @param castType the type without its modifier, since a cast to that would shorten a value silently
     * @param missingValue the value of the rows that are older than the column, until the table is rewritten
     */
    record Column(
            int number,
            String name,
            String version,
            long typeOid,
            int typmod,
            List<String> typeElements,
            String type,
            String castType,
            @Nullable String unsupportedType,
            @Nullable String missingValue) {
        String formatName() {
            return Database.quoteIdentifier(name);
        }

        boolean isFloatingPoint() {
            return castType.startsWith("real") || castType.startsWith("double precision");
        }

        boolean isText() {
            return unsupportedType == null && (castType.equals("text") || castType.equals("character varying"));
        }

        PgOutput.Column toReplicatedColumn() {
            return new PgOutput.Column(name, typeOid, typmod);
        }
    }

    /** {@code name} is qualified and quoted. {@code version} changes with any change of the rows that is not replicated. */
    record Partition(long oid, String name, String version, boolean storesRows) {}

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

    boolean hasKey() {
        return !keyColumnNumbers.isEmpty();
    }

    boolean hasPartition(long partitionOid) {
        return partitions.stream().anyMatch(partition -> partition.oid == partitionOid);
    }

    /** Returns the column by whose index the rows of a table without a primary key are found. */
    Optional<Column> findLookupColumn() {
        return Optional.ofNullable(lookupColumnNumber)
                .flatMap(this::findColumn)
                .filter(column -> !column.castType.endsWith("[]"));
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
        return withParts(partitions, newColumns);
    }

    SourceTable withPartitions(List<Partition> newPartitions) {
        return withParts(newPartitions, columns);
    }

    private SourceTable withParts(List<Partition> newPartitions, List<Column> newColumns) {
        return new SourceTable(
                oid,
                schema,
                name,
                fileNode,
                lastColumnNumber,
                keyOid,
                keyName,
                keyColumnNumbers,
                isPublished,
                hasFullIdentity,
                lookupColumnNumber,
                isPartitioned,
                newPartitions,
                problem,
                newColumns);
    }
}
