package io.lockstep.cli.csv;

import static com.google.common.base.Preconditions.checkArgument;

import io.lockstep.sql.SqlException;
import io.lockstep.sql.catalog.CheckConstraint;
import io.lockstep.sql.catalog.Table;
import io.lockstep.sql.catalog.TableColumn;
import io.lockstep.sql.expression.Evaluator;
import io.lockstep.sql.expression.ExpressionCompiler;
import io.lockstep.sql.expression.Expressions;
import io.lockstep.sql.function.EvaluationContext;
import io.lockstep.sql.type.SqlType;
import io.lockstep.sql.type.TextFormat;
import io.lockstep.sql.type.TypeKind;
import java.io.IOException;
import java.time.ZoneId;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Parses the fields of a row and checks the constraints that need no other row. Thread-safe. */
final class RowConverter {
    private static final int FORMAT_SAMPLE_ROWS = 50_000;
    private static final Set<String> COMMON_NULL_MARKERS = Set.of("NULL", "null", "\\N");

    private final ColumnMapping mapping;
    private final Table table;
    private final RegionalFormat regionalFormat;
    private final ZoneId timeZone;
    private final boolean isNullMarkerDeclared;
    private final Map<String, Evaluator> checksByName = new LinkedHashMap<>();

    /** Completes {@code declaredFormat} from the first rows of {@code file}. */
    RowConverter(CsvFile file, ColumnMapping mapping, RegionalFormat declaredFormat, ZoneId timeZone)
            throws IOException {
        this.mapping = mapping;
        this.table = mapping.table();
        this.timeZone = timeZone;
        this.isNullMarkerDeclared = file.format().getNullString() != null;
        this.regionalFormat = inferRegionalFormat(file, mapping, declaredFormat);
        for (CheckConstraint check : table.checks()) {
            if (Expressions.getReferencedColumns(check.condition()).stream()
                    .allMatch(mapping.columnByField()::contains)) {
                checksByName.put(check.name(), ExpressionCompiler.compile(check.condition()));
            }
        }
    }

    private static RegionalFormat inferRegionalFormat(CsvFile file, ColumnMapping mapping, RegionalFormat declared)
            throws IOException {
        RegionalFormat inferred = declared;
        try (Stream<CsvFile.Row> rows = file.readDataRows()) {
            for (Iterator<CsvFile.Row> sample = rows.limit(FORMAT_SAMPLE_ROWS).iterator(); sample.hasNext(); ) {
                String[] fields = sample.next().fields();
                for (int field = 0;
                        field < Math.min(fields.length, mapping.columnByField().size());
                        field++) {
                    int column = mapping.columnByField().get(field);
                    if (column >= 0 && fields[field] != null) {
                        inferred = inferred.inferConvention(
                                fields[field].strip(),
                                mapping.table().columns().get(column).type());
                    }
                }
            }
        }
        return inferred;
    }

    /**
     * Returns the values by table ordinal, with null for the columns that the file lacks.
     *
     * @throws IllegalArgumentException naming the line and the column, if the row is invalid
     */
    Object[] convert(CsvFile.Row row) {
        List<Integer> columns = mapping.columnByField();
        Object[] values = new Object[table.columns().size()];
        for (int field = 0; field < Math.max(columns.size(), row.fields().length); field++) {
            int column = field < columns.size() ? columns.get(field) : ColumnMapping.UNNAMED;
            checkArgument(
                    field < row.fields().length || column < 0,
                    "line %s has %s fields, but the header has %s",
                    row.lineNumber(),
                    row.fields().length,
                    columns.size());
            String text = field < row.fields().length ? row.fields()[field] : null;
            if (column >= 0) {
                values[column] = convertField(text, table.columns().get(column), row.lineNumber());
            } else if (column == ColumnMapping.UNNAMED) {
                checkArgument(
                        text == null || text.isBlank(),
                        "line %s: field %s (\"%s\") has no name in the header",
                        row.lineNumber(),
                        field + 1,
                        text);
            }
        }
        checksByName.forEach((name, check) -> checkArgument(
                !Objects.equals(check.evaluate(values, EvaluationContext.EMPTY), false),
                "line %s violates check constraint \"%s\"",
                row.lineNumber(),
                name));
        return values;
    }

    private @Nullable Object convertField(@Nullable String text, TableColumn column, long lineNumber) {
        SqlType type = column.type();
        try {
            if (text == null || meansNull(text, type)) {
                checkArgument(!column.isNotNull(), "the field is empty or null, but the column is NOT NULL");
                return null;
            }
            checkArgument(text.indexOf('\0') < 0, "the field contains a NUL character, which text cannot store");
            return TextFormat.parse(
                    type.isString() ? text : regionalFormat.normalize(text.strip(), type), type, timeZone);
        } catch (SqlException | IllegalArgumentException e) {
            throw new IllegalArgumentException(
                    "line %d, column \"%s\": %s".formatted(lineNumber, column.name(), e.getMessage()), e);
        }
    }

    private boolean meansNull(String text, SqlType type) {
        boolean mayBeMarker = !isNullMarkerDeclared && COMMON_NULL_MARKERS.contains(text);
        checkArgument(
                !mayBeMarker
                        || !(type.isString()
                                || type.is(TypeKind.BYTEA)
                                || (type.is(TypeKind.JSONB) && text.equals("null"))),
                "\"%s\" is ambiguous; pass --null '%s' if it stands for NULL, or --null '' if it is a value",
                text,
                text);
        return mayBeMarker || (text.isBlank() && !type.isString());
    }
}
