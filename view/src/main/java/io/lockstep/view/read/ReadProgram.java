package io.lockstep.view.read;

import com.google.common.collect.Lists;
import io.lockstep.protocol.layout.IndexLayout;
import io.lockstep.protocol.view.ReadShape;
import io.lockstep.protocol.view.RowEncoding;
import io.lockstep.sql.expression.Evaluator;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.ExpressionCompiler;
import io.lockstep.sql.expression.Expressions;
import io.lockstep.sql.type.SqlType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A {@link ReadShape} resolved against an {@link IndexLayout}. Immutable. A <em>source</em> is the spine (0) or lookup
 * i (i + 1). A lookup that cannot affect the result is not joined.
 */
final class ReadProgram {
    /** Field {@code index} of the row of {@code source}. */
    record Field(int source, int index) {}

    /** A look-up by {@code keyFields}. If {@code reusesKeys}, the previous join has the same ones. */
    record Join(int lookupIndex, Field[] keyFields, boolean reusesKeys, boolean isInner) {}

    /** An expression over the combined row, of which it needs {@code inputColumns}, found at {@code inputFields}. */
    record Computation(Evaluator evaluator, int[] inputColumns, Field[] inputFields) {}

    /**
     * Adjacent result columns that are consecutive stored fields from {@code start}, or one computed column. With both,
     * the computation is needed only if the field is null.
     */
    record Segment(@Nullable Field start, @Nullable Computation computation, FieldEncoder encoder) {}

    final RowEncoding encoding;
    final int columnCount;
    final int sourceCount;
    final int combinedWidth;
    final @Nullable Computation filter;
    final Join[] joins;
    final Segment[] segments;
    private final IndexLayout layout;

    ReadProgram(IndexLayout layout, ReadShape shape) {
        this.layout = layout;
        encoding = shape.encoding();
        columnCount = shape.outputs().size();
        sourceCount = layout.lookups().size() + 1;
        combinedWidth = layout.getLookupOffset(layout.lookups().size());
        List<Expression> outputs = shape.outputs().stream()
                .map(output -> Expressions.substituteColumns(output, layout.outputs()))
                .toList();
        Expression predicate = Expressions.substituteColumns(shape.filter(), layout.outputs());
        filter = predicate.equals(Expressions.TRUE) ? null : compileComputation(predicate);
        joins = compileJoins(Expressions.addReferencedColumns(Expressions.getReferencedColumns(predicate), outputs));
        segments = compileSegments(outputs);
    }

    private Join[] compileJoins(BitSet neededColumns) {
        List<Integer> lookupIndexes = new ArrayList<>();
        for (int i = layout.lookups().size() - 1; i >= 0; i--) {
            IndexLayout.Lookup lookup = layout.lookups().get(i);
            if (lookup.isInner()
                    || !neededColumns
                            .get(layout.getLookupOffset(i), layout.getLookupOffset(i + 1))
                            .isEmpty()) {
                lookupIndexes.addFirst(i);
                lookup.referenceColumns().forEach(neededColumns::set);
            }
        }
        Join[] compiled = new Join[lookupIndexes.size()];
        for (int i = 0; i < compiled.length; i++) {
            IndexLayout.Lookup lookup = layout.lookups().get(lookupIndexes.get(i));
            Field[] keyFields =
                    lookup.referenceColumns().stream().map(this::locateColumn).toArray(Field[]::new);
            compiled[i] = new Join(
                    lookupIndexes.get(i),
                    keyFields,
                    i > 0 && Arrays.equals(keyFields, compiled[i - 1].keyFields()),
                    lookup.isInner());
        }
        return compiled;
    }

    private Segment[] compileSegments(List<Expression> outputs) {
        List<Segment> compiled = new ArrayList<>();
        int first = 0;
        for (int end = 1; end <= outputs.size(); end++) {
            if (end == outputs.size()
                    || !areConsecutive(findField(outputs.get(end - 1)), findField(outputs.get(end)))) {
                List<SqlType> types = Lists.transform(outputs.subList(first, end), Expression::type);
                compiled.add(compileSegment(outputs.get(first), FieldEncoder.create(encoding, first, types)));
                first = end;
            }
        }
        return compiled.toArray(Segment[]::new);
    }

    private Segment compileSegment(Expression first, FieldEncoder encoder) {
        if (first instanceof Expression.Column) {
            return new Segment(findField(first), null, encoder);
        }

        return new Segment(
                first instanceof Expression.Coalesce coalesce
                        ? findField(coalesce.operands().getFirst())
                        : null,
                compileComputation(first),
                encoder);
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
        return new Field(lookupIndex + 1, combinedColumn - (lookupIndex < 0 ? 0 : layout.getLookupOffset(lookupIndex)));
    }
}
