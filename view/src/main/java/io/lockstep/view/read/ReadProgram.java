package io.lockstep.view.read;

import io.lockstep.protocol.view.IndexLayout;
import io.lockstep.protocol.view.ReadShape;
import io.lockstep.protocol.view.RowEncoding;
import io.lockstep.sql.expression.Evaluator;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.ExpressionCompiler;
import io.lockstep.sql.expression.Expressions;
import io.lockstep.sql.type.SqlType;
import io.lockstep.storage.RowCodec;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A {@link ReadShape} resolved against an {@link IndexLayout}. Immutable. A <em>source</em> is the spine (0) or one of
 * the joins (from 1); a lookup that cannot affect the result is not joined.
 */
final class ReadProgram {
    /** Field {@code index} of the row of {@code source}. */
    record Field(int source, int index) {}

    /** A look-up by {@code keyFields}. {@code nullRow} stands in for a missing match. */
    record Join(int lookupIndex, Field[] keyFields, boolean isInner, byte[] nullRow) {}

    /** An expression over the combined row, of which it needs {@code inputColumns}, found at {@code inputFields}. */
    record Computation(Evaluator evaluator, int[] inputColumns, Field[] inputFields) {}

    /** A result column: the computation if there is one, otherwise a stored field with an optional value for null. */
    record Output(
            int source,
            int fieldIndex,
            byte @Nullable [] valueIfNull,
            @Nullable Computation computation,
            FieldEncoder encoder) {}

    final Join[] joins;
    final Output[] outputs;
    final RowEncoding encoding;
    /** By source, the number of leading fields that the outputs need. */
    final int[] fieldCounts;

    final int combinedWidth;

    private final IndexLayout layout;
    private final BitSet joinedLookups = new BitSet();

    ReadProgram(IndexLayout layout, ReadShape shape) {
        this.layout = layout;
        encoding = shape.encoding();
        combinedWidth = layout.getLookupOffset(layout.lookups().size());
        List<Expression> expressions =
                shape.columns().stream().map(layout.outputs()::get).toList();
        selectLookups(expressions);
        joins = joinedLookups.stream().mapToObj(this::compileJoin).toArray(Join[]::new);
        fieldCounts = new int[joins.length + 1];
        outputs = new Output[expressions.size()];
        Arrays.setAll(
                outputs,
                i -> compileOutput(
                        expressions.get(i),
                        FieldEncoder.create(
                                shape.encoding(), i, expressions.get(i).type())));
    }

    private void selectLookups(List<Expression> expressions) {
        BitSet columns = new BitSet();
        expressions.forEach(expression -> columns.or(Expressions.getReferencedColumns(expression)));
        for (int i = layout.lookups().size() - 1; i >= 0; i--) {
            IndexLayout.Lookup lookup = layout.lookups().get(i);
            if (lookup.isInner()
                    || !columns.get(layout.getLookupOffset(i), layout.getLookupOffset(i + 1))
                            .isEmpty()) {
                joinedLookups.set(i);
                lookup.referenceColumns().forEach(columns::set);
            }
        }
    }

    private Join compileJoin(int lookupIndex) {
        IndexLayout.Lookup lookup = layout.lookups().get(lookupIndex);
        Field[] keyFields =
                lookup.referenceColumns().stream().map(this::locateColumn).toArray(Field[]::new);
        return new Join(
                lookupIndex, keyFields, lookup.isInner(), RowCodec.encode(new Object[lookup.valueColumnCount()]));
    }

    private Output compileOutput(Expression expression, FieldEncoder encoder) {
        int[] columns = Expressions.getReferencedColumns(expression).stream().toArray();
        Field[] fields = Arrays.stream(columns).mapToObj(this::locateColumn).toArray(Field[]::new);
        for (Field field : fields) {
            fieldCounts[field.source()] = Math.max(fieldCounts[field.source()], field.index() + 1);
        }
        if (expression instanceof Expression.Column) {
            return new Output(fields[0].source(), fields[0].index(), null, null, encoder);
        }
        if (expression instanceof Expression.Coalesce(List<Expression> operands, SqlType _)
                && operands.size() == 2
                && operands.getFirst() instanceof Expression.Column
                && operands.getLast() instanceof Expression.Literal literal) {
            byte[] valueIfNull = RowCodec.encode(new @Nullable Object[] {literal.value()});
            return new Output(fields[0].source(), fields[0].index(), valueIfNull, null, encoder);
        }
        return new Output(
                0, 0, null, new Computation(ExpressionCompiler.compile(expression), columns, fields), encoder);
    }

    private Field locateColumn(int combinedColumn) {
        int lookupIndex = layout.findLookupOf(combinedColumn);
        if (lookupIndex < 0) {
            return new Field(0, combinedColumn);
        }
        return new Field(
                joinedLookups.get(0, lookupIndex + 1).cardinality(),
                combinedColumn - layout.getLookupOffset(lookupIndex));
    }
}
