package io.lockstep.view.read;

import com.google.common.collect.Streams;
import io.lockstep.protocol.layout.Aggregation;
import io.lockstep.protocol.layout.Grouping;
import io.lockstep.protocol.layout.IndexLayout;
import io.lockstep.protocol.view.ReadShape;
import io.lockstep.protocol.view.RowEncoding;
import io.lockstep.runtime.work.WorkMeter;
import io.lockstep.sql.expression.Evaluator;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.ExpressionCompiler;
import io.lockstep.sql.expression.Expressions;
import io.lockstep.sql.plan.Plans;
import io.lockstep.sql.plan.SortKey;
import io.lockstep.sql.type.SqlType;
import io.lockstep.sql.type.TypeKind;
import io.lockstep.storage.ByteKey;
import io.lockstep.storage.RowCodec;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A {@link ReadShape} resolved against an {@link IndexLayout}. Immutable. A <em>source</em> is the spine (0) or lookup
 * i (i + 1). A lookup that cannot affect the result is not joined.
 */
final class ReadProgram {
    private static final int MAX_DEFAULT_BYTES = 64;

    /** Everything that determines the bytes of a result column. */
    record ColumnFormat(
            Expression expression,
            ByteKey packedDefault,
            boolean isBinary,
            @Nullable String timeZoneId) {
        ColumnFormat withoutColumnIndex() {
            return new ColumnFormat(Expressions.remapColumns(expression, _ -> 0), packedDefault, isBinary, timeZoneId);
        }
    }

    /** Field {@code index} of the row of {@code source}. */
    record Field(int source, int index) {}

    /** Takes the row of {@code source} from one member of a lookup table. */
    record Join(int source, int member, boolean isInner) {}

    /** A search by {@code keyFields} in the table that holds lookup {@code lookupIndex}. No two probes have the same one.
     *
     * @param hasSingleKey whether all rows of a batch are known to have the same key
     */
    record Probe(int lookupIndex, Field[] keyFields, Join[] joins, boolean hasSingleKey) {}

    /** An expression over the combined row, of which it needs {@code inputColumns}, found at {@code inputFields}. */
    record Computation(Evaluator evaluator, int[] inputColumns, Field[] inputFields) {}

    /**
     * Adjacent result columns that are consecutive stored fields from {@code start}, or one computed column. With both,
     * the computation is needed only if the field is null.
     */
    record Segment(
            int fieldCount, @Nullable Field start, @Nullable Computation computation) {}

    /**
     * Adjacent segments that are also {@code columnCount} columns, from {@code firstColumn}, of the {@link LookupEncoding} of one
     * probe.
     */
    record Fragment(int lookupIndex, int firstColumn, int columnCount, int segmentCount) {}

    final RowEncoding encoding;
    final int columnCount;
    final int sourceCount;
    final int combinedWidth;
    final @Nullable Computation filter;

    /** The keys of each stage come from the spine or from earlier stages. */
    final Probe[][] stages;

    /** Stands in for the row of any lookup that has no match. */
    final byte[] nullRow;

    /** Empty unless the encoding is {@link RowEncoding.DataRows}. */
    final ColumnEncoder[] columnEncoders;

    /** One for each of the {@link #columnEncoders}. */
    final List<ColumnFormat> columnFormats;

    final boolean hasComputedColumns;
    /** Whether the cost of a row can be out of proportion to its size, so that the read needs a {@link WorkMeter}. */
    final boolean isMetered;

    /** Whether the client's part of the read cannot fail, so that the error of an expression is the view's own. */
    final boolean hasInfallibleShape;

    final boolean isAudit;

    /** The most result columns that one stored field fills. */
    final int maxFieldCopies;
    /** The heap that a read needs for each byte of a stored row: the row itself, its encoded message and the page. */
    final int memoryPerRowByte;
    /** How many leading fields of each source include all that are read. */
    final int[] fieldCountsBySource;

    final Segment[] segments;

    /** Indexed by {@link Probe#lookupIndex}. Null unless the read does nothing with the probe's rows but send their fields. */
    final @Nullable LookupEncoding[] lookupEncodings;

    /** Indexed by the first segment of each fragment. */
    final @Nullable Fragment[] fragments;

    final @Nullable HeadProgram headProgram;

    /** The index keys, if the read belongs to an audit and so compares each stored key with its row; otherwise empty. */
    final List<SortKey> verifiedKeys;

    /** By position, the {@link #verifiedKeys} that come from lookups. */
    final Map<Integer, Computation> verifiedJoinedKeys = new HashMap<>();

    /** Computes the joined keys of unsorted rows, or the inputs of members, if the layout has such rows. */
    final @Nullable ReadProgram storedRowProgram;

    private final IndexLayout layout;

    ReadProgram(IndexLayout layout, ReadShape shape) {
        this.layout = layout;
        encoding = shape.encoding();
        hasInfallibleShape =
                !Expressions.canFail(shape.filter()) && shape.outputs().stream().noneMatch(Expressions::canFail);
        columnCount = shape.outputs().size();
        sourceCount = layout.lookups().size() + 1;
        combinedWidth = layout.getLookupOffset(layout.lookups().size());
        List<Expression> results = shape.outputs().stream()
                .map(output -> Expressions.substituteColumns(output, layout.outputs()))
                .toList();
        // The column encoders apply the defaults.
        List<Expression> outputs = encoding instanceof RowEncoding.DataRows
                ? results.stream().map(ReadProgram::removeDefault).toList()
                : results;
        Expression predicate =
                combineFilters(layout.filter(), Expressions.substituteColumns(shape.filter(), layout.outputs()));
        filter = predicate.equals(Expressions.TRUE) ? null : compileComputation(predicate);
        BitSet neededColumns = Expressions.addReferencedColumns(Expressions.getReferencedColumns(predicate), outputs);
        isAudit = encoding instanceof RowEncoding.RowHashes || encoding instanceof RowEncoding.BucketRows;
        verifiedKeys = isAudit ? layout.keys() : List.of();
        verifiedKeys.forEach(key -> neededColumns.set(key.column()));
        Grouping grouping = layout.grouping();
        for (int i = 0; isAudit && grouping != null && i < grouping.joinedKeys().size(); i++) {
            Expression key = grouping.joinedKeys().get(i);
            verifiedJoinedKeys.put(grouping.prefixLength() + i, compileComputation(key));
            neededColumns.or(Expressions.getReferencedColumns(key));
        }
        stages = compileStages(listNeededLookups(neededColumns));
        fieldCountsBySource = new int[sourceCount];
        for (int column : neededColumns.stream().toArray()) {
            Field field = locateColumn(column);
            fieldCountsBySource[field.source()] = Math.max(fieldCountsBySource[field.source()], field.index() + 1);
        }
        nullRow = RowCodec.encode(
                new Object
                        [Math.max(
                                        combinedWidth - layout.spineColumnCount(),
                                        Arrays.stream(fieldCountsBySource)
                                                .skip(1)
                                                .max()
                                                .orElse(0))
                                + 1]);
        segments = compileSegments(outputs);
        maxFieldCopies = countMaxFieldCopies(segments);
        hasComputedColumns = Arrays.stream(segments).anyMatch(segment -> segment.computation() != null);
        columnEncoders = encoding instanceof RowEncoding.DataRows dataRows
                ? compileEncoders(results, dataRows)
                : new ColumnEncoder[0];
        columnFormats =
                encoding instanceof RowEncoding.DataRows dataRows ? listColumnFormats(results, dataRows) : List.of();
        storedRowProgram = compileStoredRowProgram(layout, shape.dataflowId());
        isMetered = filter != null
                || (storedRowProgram != null && storedRowProgram.isMetered)
                || hasComputedColumns
                || outputs.stream().anyMatch(output -> output.type().isArray());
        boolean mayExpand = encoding instanceof RowEncoding.DataRows
                && outputs.stream()
                        .map(Expression::type)
                        .anyMatch(type -> type.isArray() || type.kind() == TypeKind.BYTEA);
        memoryPerRowByte = 1 + 2 * maxFieldCopies * (mayExpand ? 2 : 1);
        lookupEncodings = new LookupEncoding[layout.lookups().size()];
        fragments = new Fragment[segments.length];
        if (encoding instanceof RowEncoding.DataRows) {
            Set<Integer> decodedSources = listDecodedSources(outputs);
            Arrays.stream(stages)
                    .flatMap(Arrays::stream)
                    .filter(probe ->
                            Arrays.stream(probe.joins()).map(Join::source).noneMatch(decodedSources::contains))
                    .forEach(this::compileLookupEncoding);
        }
        headProgram = encoding instanceof RowEncoding.DataRows ? HeadProgram.tryCompile(this, layout) : null;
    }

    private static @Nullable ReadProgram compileStoredRowProgram(IndexLayout layout, long dataflowId) {
        Aggregation aggregation = layout.aggregation();
        List<Expression> outputs =
                layout.grouping() == null ? List.of() : layout.grouping().joinedKeys();
        if (aggregation != null) {
            // Using the last spine column loads it from an overflow row, and computing it makes the program metered.
            outputs = new ArrayList<>(aggregation.inputs());
            outputs.add(
                    new Expression.Not(Plans.getColumnReferences(layout.spine()).getLast()));
        }
        if (outputs.isEmpty()) {
            return null;
        }
        var storedRows = new IndexLayout(
                layout.spine(),
                layout.keys(),
                aggregation == null ? layout.lookups() : layout.lookups().subList(0, aggregation.lookupCount()),
                outputs,
                aggregation == null ? layout.filter() : aggregation.filter(),
                /* referencingRows= */ null,
                /* grouping= */ null,
                /* aggregation= */ null);
        return new ReadProgram(
                storedRows, new ReadShape(dataflowId, Plans.getOrdinals(outputs.size()), new RowEncoding.StoredRows()));
    }

    /** The read's filter must not be evaluated for a row that is not in the view, because it could fail. */
    private static Expression combineFilters(Expression viewFilter, Expression readFilter) {
        if (viewFilter.equals(Expressions.TRUE) || readFilter.equals(Expressions.TRUE)) {
            return viewFilter.equals(Expressions.TRUE) ? readFilter : viewFilter;
        }
        return new Expression.Case(List.of(viewFilter), List.of(readFilter), Expressions.FALSE, SqlType.BOOLEAN);
    }

    /** Returns the sources with a field that is an operand, a join key, or an array, whose encoding is metered. */
    private Set<Integer> listDecodedSources(List<Expression> outputs) {
        Stream<Field> operands = Stream.concat(
                        Stream.ofNullable(filter), Arrays.stream(segments).map(Segment::computation))
                .filter(Objects::nonNull)
                .flatMap(computation -> Arrays.stream(computation.inputFields()));
        Stream<Field> keys =
                Arrays.stream(stages).flatMap(Arrays::stream).flatMap(probe -> Arrays.stream(probe.keyFields()));
        Stream<Field> arrays = outputs.stream()
                .filter(output -> output.type().isArray())
                .map(this::findField)
                .filter(Objects::nonNull);
        return Streams.concat(operands, keys, arrays).map(Field::source).collect(Collectors.toSet());
    }

    private void compileLookupEncoding(Probe probe) {
        List<Integer> columnIndexes = new ArrayList<>();
        List<Field> fields = new ArrayList<>();
        for (int i = 0, column = 0, firstSegment = 0, firstColumn = 0;
                i < segments.length;
                column += segments[i++].fieldCount()) {
            Field start = segments[i].start();
            if (start == null || Arrays.stream(probe.joins()).noneMatch(join -> join.source() == start.source())) {
                firstSegment = i + 1;
                firstColumn = fields.size();
                continue;
            }
            for (int field = 0; field < segments[i].fieldCount(); field++) {
                columnIndexes.add(column + field);
                fields.add(new Field(start.source(), start.index() + field));
            }
            fragments[firstSegment] =
                    new Fragment(probe.lookupIndex(), firstColumn, fields.size() - firstColumn, i + 1 - firstSegment);
        }
        lookupEncodings[probe.lookupIndex()] =
                new LookupEncoding(probe, columnIndexes, fields, columnFormats, columnEncoders);
    }

    /** Also adds the keys of those lookups to {@code neededColumns}. */
    private List<Integer> listNeededLookups(BitSet neededColumns) {
        List<Integer> lookupIndexes = new ArrayList<>();
        int firstIndex = layout.aggregation() == null ? 0 : layout.aggregation().lookupCount();
        for (int i = layout.lookups().size() - 1; i >= firstIndex; i--) {
            IndexLayout.Lookup lookup = layout.lookups().get(i);
            if (lookup.isInner()
                    || !neededColumns
                            .get(layout.getLookupOffset(i), layout.getLookupOffset(i + 1))
                            .isEmpty()) {
                lookupIndexes.addFirst(i);
                lookup.referenceColumns().forEach(neededColumns::set);
            }
        }
        return lookupIndexes;
    }

    private Probe[][] compileStages(List<Integer> neededLookups) {
        int[] depthsBySource = new int[sourceCount];
        Map<Integer, List<Probe>> probesByDepth = new TreeMap<>();
        for (List<Integer> group : layout.groupLookups()) {
            Field[] keyFields = layout.lookups().get(group.getFirst()).referenceColumns().stream()
                    .map(this::locateColumn)
                    .toArray(Field[]::new);
            int depth = 1
                    + Arrays.stream(keyFields)
                            .mapToInt(field -> depthsBySource[field.source()])
                            .max()
                            .orElse(0);
            group.forEach(index -> depthsBySource[index + 1] = depth);
            Join[] joins = group.stream()
                    .filter(neededLookups::contains)
                    .map(index -> new Join(
                            index + 1,
                            findMember(group, index),
                            layout.lookups().get(index).isInner()))
                    .toArray(Join[]::new);
            if (joins.length > 0) {
                probesByDepth
                        .computeIfAbsent(depth, _ -> new ArrayList<>())
                        .add(new Probe(group.getFirst(), keyFields, joins, false));
            }
        }
        return probesByDepth.values().stream()
                .map(probes -> probes.toArray(Probe[]::new))
                .toArray(Probe[][]::new);
    }

    private int findMember(List<Integer> group, int lookupIndex) {
        IndexLayout.SharedSource source = layout.lookups().get(lookupIndex).source();
        return source == null ? group.indexOf(lookupIndex) : source.member();
    }

    private static int countMaxFieldCopies(Segment[] segments) {
        Map<Field, Integer> copyCounts = new HashMap<>();
        for (Segment segment : segments) {
            Field start = segment.start();
            for (int i = 0; start != null && i < segment.fieldCount(); i++) {
                copyCounts.merge(new Field(start.source(), start.index() + i), 1, Integer::sum);
            }
        }
        return copyCounts.values().stream().reduce(1, Math::max);
    }

    private static List<ColumnFormat> listColumnFormats(List<Expression> outputs, RowEncoding.DataRows encoding) {
        return IntStream.range(0, outputs.size())
                .mapToObj(i -> new ColumnFormat(
                        outputs.get(i),
                        new ByteKey(packDefault(findDefault(outputs.get(i)))),
                        encoding.isBinary().get(i),
                        outputs.get(i).type().kind() == TypeKind.TIMESTAMPTZ ? encoding.timeZoneId() : null))
                .toList();
    }

    private static ColumnEncoder[] compileEncoders(List<Expression> outputs, RowEncoding.DataRows encoding) {
        ZoneId zone = ZoneId.of(encoding.timeZoneId()).normalized();
        return IntStream.range(0, outputs.size())
                .mapToObj(i -> {
                    SqlType type = outputs.get(i).type();
                    ColumnEncoder encoder = encoding.isBinary().get(i)
                            ? ColumnEncoder.ofBinary(type)
                            : ColumnEncoder.ofText(type, zone);
                    Expression.Literal literal = findDefault(outputs.get(i));
                    return literal == null ? encoder : encoder.withDefault(packDefault(literal));
                })
                .toArray(ColumnEncoder[]::new);
    }

    /** Returns the constant of {@code coalesce(column, constant)}, which is common after an outer join, if it is short. */
    private static Expression.@Nullable Literal findDefault(Expression output) {
        return output instanceof Expression.Coalesce coalesce
                        && coalesce.operands().size() == 2
                        && coalesce.operands().getFirst() instanceof Expression.Column
                        && coalesce.operands().getLast() instanceof Expression.Literal literal
                        && packDefault(literal).length <= MAX_DEFAULT_BYTES
                ? literal
                : null;
    }

    private static byte[] packDefault(Expression.@Nullable Literal literal) {
        return RowCodec.encode(new Object[] {literal == null ? null : literal.value()});
    }

    private static Expression removeDefault(Expression output) {
        return findDefault(output) == null
                ? output
                : ((Expression.Coalesce) output).operands().getFirst();
    }

    private Segment[] compileSegments(List<Expression> outputs) {
        List<Segment> compiled = new ArrayList<>();
        int first = 0;
        for (int end = 1; end <= outputs.size(); end++) {
            if (end == outputs.size()
                    || !areConsecutive(findField(outputs.get(end - 1)), findField(outputs.get(end)))) {
                compiled.add(compileSegment(outputs.get(first), end - first));
                first = end;
            }
        }
        return compiled.toArray(Segment[]::new);
    }

    private Segment compileSegment(Expression first, int fieldCount) {
        if (first instanceof Expression.Column) {
            return new Segment(fieldCount, findField(first), null);
        }

        return new Segment(
                fieldCount,
                first instanceof Expression.Coalesce coalesce
                        ? findField(coalesce.operands().getFirst())
                        : null,
                compileComputation(first));
    }

    private Computation compileComputation(Expression expression) {
        int[] columns = Expressions.getReferencedColumns(expression).stream().toArray();
        return new Computation(
                ExpressionCompiler.compile(expression),
                columns,
                Arrays.stream(columns).mapToObj(this::locateColumn).toArray(Field[]::new));
    }

    private static boolean areConsecutive(@Nullable Field left, @Nullable Field right) {
        return left != null && new Field(left.source(), left.index() + 1).equals(right);
    }

    private @Nullable Field findField(Expression expression) {
        return expression instanceof Expression.Column column ? locateColumn(column.index()) : null;
    }

    private Field locateColumn(int combinedColumn) {
        int lookupIndex = layout.findLookupOf(combinedColumn);
        if (lookupIndex < 0) {
            return new Field(0, combinedColumn);
        }
        int valueColumn = combinedColumn - layout.getLookupOffset(lookupIndex);
        IndexLayout.SharedSource source = layout.lookups().get(lookupIndex).source();
        return new Field(
                lookupIndex + 1,
                source == null ? valueColumn : source.valueColumns().get(valueColumn));
    }
}
