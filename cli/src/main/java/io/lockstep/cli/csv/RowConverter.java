package io.lockstep.cli.csv;

import static com.google.common.base.Preconditions.checkArgument;
import static io.lockstep.cli.csv.AmbiguousValueException.checkUnambiguous;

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
import java.util.ArrayList;
import java.util.BitSet;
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
    private final BitSet columnsWithProvedMark = new BitSet();
    private final Map<String, Evaluator> checksByName = new LinkedHashMap<>();

    /** Completes {@code declaredFormat} from the first rows of {@code file}. */
    RowConverter(CsvFile file, ColumnMapping mapping, RegionalFormat declaredFormat, ZoneId timeZone)
            throws IOException {
        this.mapping = mapping;
        this.table = mapping.table();
        this.timeZone = timeZone;
        this.isNullMarkerDeclared = file.format().getNullString() != null;
        this.regionalFormat = inferRegionalFormat(file, declaredFormat);
        for (CheckConstraint check : table.checks()) {
            if (Expressions.getReferencedColumns(check.condition()).stream()
                    .allMatch(mapping.columnByField()::contains)) {
                checksByName.put(check.name(), ExpressionCompiler.compile(check.condition()));
            }
        }
    }

    private RegionalFormat inferRegionalFormat(CsvFile file, RegionalFormat declared) throws IOException {
        RegionalFormat inferred = declared;
        try (Stream<CsvFile.Row> rows = file.readDataRows()) {
            for (Iterator<CsvFile.Row> sample = rows.limit(FORMAT_SAMPLE_ROWS).iterator(); sample.hasNext(); ) {
                String[] fields = sample.next().fields();
                for (int field = 0;
                        field < Math.min(fields.length, mapping.columnByField().size());
                        field++) {
                    int column = mapping.columnByField().get(field);
                    if (column >= 0 && fields[field] != null) {
                        String text = fields[field].strip();
                        SqlType type = table.columns().get(column).type();
                        inferred = inferred.inferConvention(text, type);
                        if (!columnsWithProvedMark.get(column) && RegionalFormat.provesDecimalMark(text, type)) {
                            columnsWithProvedMark.set(column);
                        }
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
                values[column] = convertField(text, column, row.lineNumber());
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

    /**
     * Returns the types of the values of {@code row}, or none if a field is invalid for its column. An ambiguous field
     * counts as a value, and checks do not apply.
     */
    List<SqlType> listValueTypes(CsvFile.Row row) {
        List<SqlType> types = new ArrayList<>();
        for (int column : mapping.listColumns()) {
            int field = mapping.columnByField().indexOf(column);
            SqlType type = table.columns().get(column).type();
            if (field >= row.fields().length) {
                return List.of();
            }
            try {
                if (parseField(row.fields()[field], column) != null) {
                    types.add(type);
                }
            } catch (AmbiguousValueException _) {
                types.add(type);
            } catch (SqlException | IllegalArgumentException _) {
                return List.of();
            }
        }
        return List.copyOf(types);
    }

    private @Nullable Object convertField(@Nullable String text, int column, long lineNumber) {
        try {
            return parseField(text, column);
        } catch (SqlException | IllegalArgumentException e) {
            throw new IllegalArgumentException(
                    "line %d, column \"%s\": %s"
                            .formatted(lineNumber, table.columns().get(column).name(), e.getMessage()),
                    e);
        }
    }

    private @Nullable Object parseField(@Nullable String text, int column) {
        TableColumn definition = table.columns().get(column);
        SqlType type = definition.type();
        if (text == null || meansNull(text, type)) {
            checkArgument(!definition.isNotNull(), "the field is empty or null, but the column is NOT NULL");
            return null;
        }
        checkArgument(text.indexOf('\0') < 0, "the field contains a NUL character, which text cannot store");
        if (type.isString()) {
            return TextFormat.parse(text, type, timeZone);
        }
        return type.isArray()
                ? parseArray(text.strip(), type)
                : parseScalar(text, type, columnsWithProvedMark.get(column));
    }

    /** Numbers in an array always have a decimal point, because commas separate its elements. */
    private Object parseArray(String text, SqlType type) {
        SqlType elementType = type.elementType();
        if (elementType.category() != 'D' && !elementType.is(TypeKind.INTERVAL)) {
            return TextFormat.parse(text, type, timeZone);
        }
        List<?> elements = (List<?>) TextFormat.parse(text, SqlType.TEXT.arrayType(), timeZone);
        return elements.stream()
                .map(element -> element == null ? null : parseScalar((String) element, elementType, false))
                .toList();
    }

    private Object parseScalar(String text, SqlType type, boolean isMarkProvedByColumn) {
        return TextFormat.parse(regionalFormat.normalize(text.strip(), type, isMarkProvedByColumn), type, timeZone);
    }

    private boolean meansNull(String text, SqlType type) {
        boolean mayBeMarker = !isNullMarkerDeclared && COMMON_NULL_MARKERS.contains(text);
        if (mayBeMarker) {
            checkUnambiguous(
                    !(type.isString()
                            || type.is(TypeKind.BYTEA)
                            || ((type.is(TypeKind.JSONB) || type.is(TypeKind.JSON)) && text.equals("null"))),
                    text,
                    "pass --null '" + text + "' if it stands for NULL, or --null '' if it is a value");
        }
        return mayBeMarker || (text.isBlank() && !type.isString());
    }
}
