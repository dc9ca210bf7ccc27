package io.lockstep.testing.differential;

import static io.lockstep.testing.differential.StatementForm.AGGREGATE_READ;
import static io.lockstep.testing.differential.StatementForm.COPY;
import static io.lockstep.testing.differential.StatementForm.DELETE;
import static io.lockstep.testing.differential.StatementForm.DELETE_USING;
import static io.lockstep.testing.differential.StatementForm.INSERT_SELECT;
import static io.lockstep.testing.differential.StatementForm.INSERT_UNNEST;
import static io.lockstep.testing.differential.StatementForm.INSERT_VALUES;
import static io.lockstep.testing.differential.StatementForm.JOIN_READ;
import static io.lockstep.testing.differential.StatementForm.PAGE_READ;
import static io.lockstep.testing.differential.StatementForm.TABLE_READ;
import static io.lockstep.testing.differential.StatementForm.UPDATE;
import static io.lockstep.testing.differential.StatementForm.UPDATE_FROM;
import static io.lockstep.testing.differential.StatementForm.UPDATE_KEY;
import static io.lockstep.testing.differential.StatementForm.UPDATE_SHARD_KEY;
import static io.lockstep.testing.differential.StatementForm.UPDATE_SUBQUERY;
import static io.lockstep.testing.differential.StatementForm.UPSERT;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.EvictingQueue;
import com.google.common.collect.ImmutableList;
import io.lockstep.testing.differential.Outcome.Row;
import java.sql.SQLException;
import java.util.List;
import java.util.Queue;
import java.util.stream.Stream;

/** Draws the transactions of one seed and runs them through a {@link StatementComparator}, tracking their DDL. */
final class RandomTransactions {
    private static final int MIN_ROW_COUNT = 8;
    private static final int MAX_ROW_COUNT = 40;
    private static final int RECENT_SHAPE_COUNT = 6;
    private static final int MAX_SAVEPOINT_DEPTH = 2;

    /** The schema, and the statements that have produced it. */
    record SchemaHistory(Schema schema, ImmutableList<String> statements) {
        SchemaHistory apply(SchemaChange change) {
            return new SchemaHistory(
                    change.result(),
                    ImmutableList.<String>builder()
                            .addAll(statements)
                            .add(change.sql())
                            .build());
        }
    }

    private final Choices choices;
    private final Atomicity atomicity;
    private final boolean supportsParameters;
    private final RandomSchemaChanges schemaChanges;
    private final Queue<StatementShape> recentReads = EvictingQueue.create(RECENT_SHAPE_COUNT);
    private final Queue<StatementShape> recentWrites = EvictingQueue.create(RECENT_SHAPE_COUNT);
    private SchemaHistory history = new SchemaHistory(Schema.EMPTY, ImmutableList.of());
    private Contents contents = Contents.EMPTY;
    private String shardKey = "";
    private String preferredTableName = "";

    RandomTransactions(Choices choices, String prefix, Atomicity atomicity, boolean supportsParameters) {
        this.choices = choices;
        this.atomicity = atomicity;
        this.supportsParameters = supportsParameters;
        schemaChanges = new RandomSchemaChanges(choices, prefix);
    }

    SchemaHistory getHistory() {
        return history;
    }

    void createSchema(StatementComparator comparator) throws SQLException {
        for (int index = 0; index < RandomSchemaChanges.PERMANENT_TABLE_COUNT; index++) {
            runSchemaChange(comparator, schemaChanges.drawCreateTable(history.schema));
            for (int count = choices.drawInt(0, 2); count > 0; count--) {
                runSchemaChange(
                        comparator,
                        schemaChanges.drawCreateIndex(
                                history.schema, history.schema.tables().getLast()));
            }
            if (choices.drawBoolean(0.4)) {
                runSchemaChange(
                        comparator,
                        schemaChanges.drawAddCheck(
                                history.schema, history.schema.tables().getLast()));
            }
        }
        runSchemaChange(comparator, schemaChanges.drawCreatePageView(history.schema));
        runSchemaChange(comparator, schemaChanges.drawCreateView(history.schema));
        for (int viewIndex : List.of(0, 0, 1)) {
            runSchemaChange(
                    comparator,
                    schemaChanges.drawCreateIndex(
                            history.schema, history.schema.views().get(viewIndex)));
        }
    }

    /** Runs one transaction on relations that hold {@code currentContents}. */
    void runTransaction(StatementComparator comparator, Contents currentContents) throws SQLException {
        contents = currentContents;

        Relation table = choices.drawElement(history.schema.tables());
        preferredTableName = table.name();
        shardKey = drawShardKey(table);

        int percentile = choices.drawInt(0, 99);
        if (percentile < 40) {
            comparator.compareStatement(drawStatement(drawReadShape(true)), choices.drawBoolean(0.5));
        } else if (percentile < 78) {
            comparator.compareStatement(drawStatement(drawWriteShape(true)), choices.drawBoolean(0.5));
        } else if (percentile < 82) {
            comparator.compareStatement(drawBatch(), false);
        } else if (percentile < 85) {
            comparator.compareStatement(drawPipeline(), false);
        } else if (percentile < 88) {
            comparator.comparePipelinedBlock(drawPipeline());
        } else if (percentile < 89) {
            runMigration(comparator);
        } else {
            runBlock(comparator, percentile < 90, percentile >= 98 ? 0.4 : 0);
        }
    }

    private void runBlock(StatementComparator comparator, boolean isReadOnly, double ddlProbability)
            throws SQLException {
        SchemaHistory initialHistory = history;
        comparator.beginBlock(
                isReadOnly ? "BEGIN READ ONLY" : choices.drawOneOf("BEGIN", "BEGIN", "START TRANSACTION"));
        BlockState state = runBlockBody(comparator, isReadOnly, ddlProbability, 0);
        boolean commits = state == BlockState.OPEN && choices.drawBoolean(0.8);
        if (state == BlockState.ENDED
                || !comparator.compareControl(StatementForm.TRANSACTION_CONTROL, commits ? "COMMIT" : "ROLLBACK")
                || !commits) {
            history = initialHistory;
        }
    }

    private BlockState runBlockBody(
            StatementComparator comparator, boolean isReadOnly, double ddlProbability, int depth) throws SQLException {
        BlockState state = BlockState.OPEN;
        for (int remaining = choices.drawInt(1, depth == 0 ? 6 : 3);
                remaining > 0 && state == BlockState.OPEN;
                remaining--) {
            boolean readsViews = !comparator.getDifferences().hasWrites();
            if (choices.drawBoolean(ddlProbability)) {
                state = runMigration(comparator);
            } else if (depth < MAX_SAVEPOINT_DEPTH && choices.drawBoolean(0.2)) {
                state = runSubtransaction(comparator, isReadOnly, ddlProbability, depth + 1);
            } else {
                RandomStatement statement = switch (isReadOnly ? 0 : choices.drawInt(0, 11)) {
                    case 0, 1, 2, 3, 4 -> drawStatement(drawReadShape(readsViews));
                    case 5 -> choices.drawBoolean(0.5) ? drawBatch() : drawPipeline();
                    default -> drawStatement(drawWriteShape(readsViews));
                };
                state = BlockState.afterStatement(comparator.compareStatement(statement, false));
            }
        }
        return state;
    }

    private BlockState runSubtransaction(
            StatementComparator comparator, boolean isReadOnly, double ddlProbability, int depth) throws SQLException {
        SchemaHistory savedHistory = history;
        DocumentedDifferences.Locks savedLocks = comparator.getDifferences().getLocks();
        String savepoint = "SAVEPOINT s" + depth;
        if (!comparator.compareControl(StatementForm.SAVEPOINT_CONTROL, savepoint)) {
            return BlockState.FAILED;
        }
        BlockState state = runBlockBody(comparator, isReadOnly, ddlProbability, depth);
        if (state == BlockState.ENDED) {
            return state;
        }
        boolean releases = state == BlockState.OPEN && choices.drawBoolean(0.5);
        if (!releases) {
            history = savedHistory;
            comparator.getDifferences().restoreLocks(savedLocks);
        }
        return BlockState.afterStatement(comparator.compareControl(
                StatementForm.SAVEPOINT_CONTROL, (releases ? "RELEASE " : "ROLLBACK TO ") + savepoint));
    }

    private BlockState runMigration(StatementComparator comparator) throws SQLException {
        for (SchemaChange change : schemaChanges.drawMigration(history.schema, drawTable())) {
            BlockState state = runSchemaChange(comparator, change);
            if (state != BlockState.OPEN) {
                return state;
            }
        }
        return BlockState.OPEN;
    }

    private BlockState runSchemaChange(StatementComparator comparator, SchemaChange change) throws SQLException {
        BlockState state = comparator.compareSchemaChange(change);
        if (state == BlockState.OPEN) {
            history = history.apply(change);
        }
        return state;
    }

    private RandomStatement drawBatch() {
        while (true) {
            StatementShape shape = drawWriteShape(false);
            List<RandomStatement> parts = choices.drawList(2, 4, () -> drawStatement(shape));
            if (shape.form() != StatementForm.COPY
                    && !parts.getFirst().request().template().contains(" RETURNING ")) {
                return RandomStatement.combine(StatementForm.BATCH, parts);
            }
        }
    }

    private RandomStatement drawPipeline() {
        List<RandomStatement> parts = Stream.generate(
                        () -> choices.drawBoolean(0.3) ? drawReadShape(false) : drawWriteShape(false))
                .filter(shape -> shape.form() != StatementForm.COPY)
                .limit(choices.drawInt(2, 4))
                .map(this::drawStatement)
                .toList();
        return RandomStatement.combine(StatementForm.PIPELINE, parts);
    }

    private RandomStatement drawStatement(StatementShape shape) {
        if (choices.drawBoolean(atomicity == Atomicity.SINGLE_KEY ? 0.02 : 0.3)) {
            shardKey = drawShardKey(drawTable());
        }
        return shape.drawStatement(history.schema, new RandomValues(choices, contents, shardKey));
    }

    private StatementShape drawReadShape(boolean readsViews) {
        StatementForm form = readsViews && choices.drawBoolean(0.4)
                ? PAGE_READ
                : choices.drawOneOf(TABLE_READ, TABLE_READ, TABLE_READ, JOIN_READ, AGGREGATE_READ);
        return drawShape(recentReads, form, drawTable(), readsViews);
    }

    private StatementShape drawWriteShape(boolean readsViews) {
        Relation table = drawTable();
        int rowCount = contents.getRows(table.name()).size();
        StatementForm form =
                choices.drawBoolean(rowCount < MIN_ROW_COUNT ? 0.85 : rowCount < MAX_ROW_COUNT ? 0.4 : 0.05)
                        ? choices.drawOneOf(INSERT_VALUES, INSERT_SELECT, INSERT_UNNEST, COPY, UPSERT, UPSERT)
                        : choices.drawOneOf(
                                UPDATE,
                                UPDATE,
                                UPDATE_FROM,
                                UPDATE_SUBQUERY,
                                table.keyCount() > 1 ? UPDATE_KEY : UPDATE,
                                UPDATE_SHARD_KEY,
                                DELETE,
                                DELETE_USING);
        return drawShape(recentWrites, form, table, readsViews);
    }

    /** Often repeats a recent shape, so that cached plans and prepared statements run with other values and schemas. */
    private StatementShape drawShape(
            Queue<StatementShape> recentShapes, StatementForm form, Relation table, boolean readsViews) {
        List<StatementShape> usable = recentShapes.stream()
                .filter(shape -> shape.tableName().equals(table.name()) && (readsViews || !shape.readsViews()))
                .toList();
        if (!usable.isEmpty() && choices.drawBoolean(0.6)) {
            return choices.drawElement(usable);
        }
        boolean fixesShardKey =
                choices.drawBoolean(atomicity == Atomicity.SINGLE_KEY || form == UPDATE_SHARD_KEY ? 0.75 : 0.35);
        var shape = new StatementShape(
                form,
                table.name(),
                choices.drawSeed(),
                supportsParameters && choices.drawBoolean(0.65),
                fixesShardKey,
                readsViews);
        recentShapes.add(shape);
        return shape;
    }

    private Relation drawTable() {
        Relation other = choices.drawElement(history.schema.tables());
        return choices.drawBoolean(0.75)
                ? history.schema.findTable(preferredTableName).orElse(other)
                : other;
    }

    private String drawShardKey(Relation table) {
        List<Row> rows = contents.getRows(table.name());
        if (!rows.isEmpty() && choices.drawBoolean(table.keyCount() == 1 ? 0.5 : 0.75)) {
            return requireNonNull(choices.drawElement(rows).getValue("k0"));
        }
        ValueType type = table.getShardKey().type();
        return choices.drawBoolean(table.keyCount() == 1 ? 0.8 : 0.1)
                ? type.drawRareValue(choices)
                : type.drawCommonValue(choices);
    }
}
