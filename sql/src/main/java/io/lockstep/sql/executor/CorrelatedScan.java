package io.lockstep.sql.executor;

import com.google.common.collect.Lists;
import com.google.common.collect.ObjectArrays;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.expression.Evaluator;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.Expressions;
import io.lockstep.sql.expression.SearchableArray;
import io.lockstep.sql.plan.CorrelationKey;
import io.lockstep.sql.plan.FilterPushdown;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.plan.Plans;
import io.lockstep.sql.plan.ScanQuery;
import io.lockstep.sql.type.ValueCosts;
import io.lockstep.sql.type.Values;
import io.lockstep.storage.ByteKey;
import io.lockstep.storage.RowCodec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A scan in a subquery that selects its rows by equalities with the outer row. It reads the rows of a batch of outer rows
 * with one request, and keeps them in a hash table, in which the runs of the subquery then find them.
 */
final class CorrelatedScan {
    /** Reading this many rows costs about as much as a request of its own, which may stop at the first row. */
    private static final int MAX_ROWS_PER_LIMITED_RUN = 512;

    private final ExecutionTask task;
    private final OperatorFactory operators;
    private final OperatorMemory memory;
    private final Plan.Filter original;

    /** The scan with the conjuncts that do not depend on the outer row. */
    private final Plan source;

    private final List<Expression> residual;
    /** Tests {@link #residual} on a row that is followed by the outer values. */
    private final Evaluator residualEvaluator;

    private final List<Expression> innerKeys;
    private final Evaluator[] outerKeys;
    private final int columnCount;
    private final long maxKeyCombinations;
    private final boolean isLimited;
    private final ByteWriter keyBuffer = new ByteWriter();

    private final Set<ByteKey> keys = new HashSet<>();
    private final List<Set<Object>> valuesByKeyColumn;
    private int outerRowCount;
    private int rowCount;
    private JoinHashTable table = new JoinHashTable();
    private @Nullable Operator reader;
    private State state = State.COLLECTING;

    private enum State {
        COLLECTING,
        INDEXING,
        LOADED,
        OVERFLOWED
    }

    private CorrelatedScan(
            ExecutionTask task,
            OperatorFactory operators,
            Plan.Filter original,
            List<CorrelationKey> correlation,
            List<Expression> otherConjuncts,
            boolean isLimited) {
        Predicate<Expression> isShared =
                conjunct -> !Expressions.isCorrelated(conjunct) && Expressions.isSafeOnAnyRow(conjunct);
        this.task = task;
        this.operators = operators;
        this.original = original;
        this.isLimited = isLimited;
        memory = task.createReservation();
        source = Plans.addFilter(
                original.input(), otherConjuncts.stream().filter(isShared).toList());
        residual = otherConjuncts.stream().filter(isShared.negate()).toList();
        innerKeys = correlation.stream().map(CorrelationKey::inner).toList();
        outerKeys = operators.compileExpressions(Lists.transform(correlation, CorrelationKey::outer));
        columnCount = source.types().size();
        residualEvaluator = operators
                .compileExpressions(List.of(Expressions.rewrite(
                        Expressions.combineConjuncts(residual),
                        node -> node instanceof Expression.OuterReference reference
                                ? new Expression.Column(columnCount + reference.index(), reference.type())
                                : node)))[0];
        valuesByKeyColumn =
                innerKeys.stream().<Set<Object>>map(_ -> new LinkedHashSet<>()).toList();
        maxKeyCombinations = KeyLists.computeMaxLength(source, List.of(), task.tuning());
    }

    /** Returns the scans of {@code subquery} that can be read in batches. */
    static List<CorrelatedScan> findAll(ExecutionTask task, Expression.Subquery subquery, OperatorFactory parent) {
        List<CorrelatedScan> scans = new ArrayList<>();
        if (!Expressions.callsVolatileFunction(subquery)) {
            collectScans(
                    task,
                    subquery.plan(),
                    subquery.arguments(),
                    subquery.kind() == Expression.SubqueryKind.EXISTS,
                    parent,
                    scans);
        }
        return scans;
    }

    private static void collectScans(
            ExecutionTask task,
            Plan plan,
            List<Expression> arguments,
            boolean isLimited,
            OperatorFactory parent,
            List<CorrelatedScan> scans) {
        if (!(plan instanceof Plan.Filter filter
                && filter.input() instanceof Plan.Scan
                && ScanQuery.isPortable(filter.predicate()))) {
            for (Plan input : Plans.getInputs(plan)) {
                collectScans(task, input, arguments, isLimited || plan instanceof Plan.Limit, parent, scans);
            }
            return;
        }
        List<CorrelationKey> correlation = new ArrayList<>();
        List<Expression> otherConjuncts = new ArrayList<>();
        for (Expression conjunct : Expressions.splitConjuncts(filter.predicate())) {
            CorrelationKey key = CorrelationKey.match(conjunct, arguments);
            if (key != null && KeyLists.isListable(key.inner().type())) {
                correlation.add(key);
            } else {
                otherConjuncts.add(conjunct);
            }
        }
        if (!correlation.isEmpty()) {
            scans.add(new CorrelatedScan(task, parent.createChild(), filter, correlation, otherConjuncts, isLimited));
        }
    }

    /** Adds the key of {@code outerRow} to the batch, unless the batch is full. Repeating the call is harmless. */
    boolean tryAddKey(Object[] outerRow) {
        Object[] values = evaluateKey(outerRow);
        if (values != null && !Arrays.asList(values).contains(null)) {
            long combinationCount = 1;
            for (int i = 0; i < values.length; i++) {
                Set<Object> known = valuesByKeyColumn.get(i);
                combinationCount *= known.size() + (known.contains(values[i]) ? 0 : 1);
                if (combinationCount > maxKeyCombinations) {
                    return false;
                }
            }
            for (int i = 0; i < values.length; i++) {
                valuesByKeyColumn.get(i).add(values[i]);
            }
        }
        if (values != null) {
            keys.add(new ByteKey(Rows.encodeKey(values, 0, values.length, keyBuffer)));
        }
        outerRowCount++;
        return true;
    }

    /** Returns null if the key fails or is large. The subquery then runs by itself, if the row needs it at all. */
    private Object @Nullable [] evaluateKey(Object[] outerRow) {
        try {
            Object[] values = Evaluator.evaluateAll(outerKeys, outerRow, task.context());
            return Arrays.stream(values).allMatch(ValueCosts::isSmall) ? values : null;
        } catch (SqlException _) {
            return null;
        }
    }

    /** Reads the rows of the batch, and returns false if they are too many. May suspend. */
    boolean tryLoad() {
        if (state == State.COLLECTING) {
            state = tryReadRows() ? State.INDEXING : State.OVERFLOWED;
            closeReader();
        }
        if (state == State.OVERFLOWED) {
            releaseTable();
            return false;
        }
        table.buildIndex(task);
        state = State.LOADED;
        return true;
    }

    private boolean tryReadRows() {
        if (reader == null) {
            List<Expression> keyLists = IntStream.range(0, innerKeys.size())
                    .mapToObj(i -> KeyLists.createKeyList(
                            innerKeys.get(i),
                            new SearchableArray(valuesByKeyColumn.get(i).toArray())))
                    .toList();
            reader = operators.appendColumns(FilterPushdown.push(source, keyLists), innerKeys);
        }
        for (Object[] row = reader.nextRow(); row != null; row = reader.nextRow()) {
            byte[] key = Rows.encodeKey(row, columnCount, row.length, keyBuffer);
            if ((isLimited && ++rowCount > (long) MAX_ROWS_PER_LIMITED_RUN * outerRowCount)
                    || Values.estimateRowBytes(row) > WideRowMemory.MAX_NARROW_ROW_BYTES
                    || (keys.contains(new ByteKey(key)) && !table.tryAdd(key, RowCodec.encode(row), memory))) {
                return false;
            }
        }
        return true;
    }

    /** Returns {@code plan} with this scan replaced by the rows of {@code outerRow}, if the batch has them. */
    @SuppressWarnings("ReferenceEquality") // Equal filters in one plan are separate scans.
    Plan substituteRows(Plan plan, Object[] outerRow, OperatorFactory target) {
        byte[] key = plan == original ? findLoadedKey(outerRow) : null;
        return key != null
                ? Plans.addFilter(target.defineLocalScan(source.types(), () -> readMatches(key)), residual)
                : plan;
    }

    /** Returns whether {@code plan} has exactly one row, without columns, for each row of this scan. */
    boolean determinesRowsOf(Plan plan) {
        return plan.equals(new Plan.Project(original, List.of()));
    }

    /** Returns the rows of {@code outerRow} without planning a run, or null if the batch lacks them. */
    @Nullable
    Operator tryOpenRows(Object[] outerRow, Object[] outerValues) {
        byte[] key = findLoadedKey(outerRow);
        return key == null
                ? null
                : new MapOperator(
                        readMatches(key),
                        row -> residualEvaluator.test(
                                        ObjectArrays.concat(row, outerValues, Object.class), task.context())
                                ? row
                                : null);
    }

    private byte @Nullable [] findLoadedKey(Object[] outerRow) {
        Object[] values = state == State.LOADED ? evaluateKey(outerRow) : null;
        byte[] key = values == null ? null : Rows.encodeKey(values, 0, values.length, keyBuffer);
        return key != null && keys.contains(new ByteKey(key)) ? key : null;
    }

    private Operator readMatches(byte[] key) {
        return new Operator() {
            private int entry = table.findFirstMatch(key, key.length);

            @Override
            public Object @Nullable [] nextRow() {
                if (entry == JoinHashTable.NO_ENTRY) {
                    return null;
                }
                task.chargeWork();
                Object[] row = table.decodeRow(entry, new Object[columnCount], 0);
                entry = table.findNextMatch(entry);
                return row;
            }
        };
    }

    /** Releases the batch, and starts an empty one. */
    void reset() {
        closeReader();
        releaseTable();
        keys.clear();
        valuesByKeyColumn.forEach(Set::clear);
        outerRowCount = 0;
        rowCount = 0;
        state = State.COLLECTING;
    }

    private void closeReader() {
        if (reader != null) {
            reader.close();
            reader = null;
        }
        operators.close();
    }

    private void releaseTable() {
        table = new JoinHashTable();
        memory.release();
    }
}
