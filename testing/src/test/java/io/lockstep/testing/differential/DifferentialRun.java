package io.lockstep.testing.differential;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** One seed: a random schema whose views are created, changed, rebuilt and compared with PostgreSQL after every step. */
final class DifferentialRun {
    static final int VIEW_COUNT = 20;

    private static final int GUARDED_VIEW_COUNT = 4;
    private static final int STEP_COUNT = 12;
    private static final int TABLE_COUNT = 3;
    private static final int INITIAL_ROW_COUNT = 40;

    /** Runs between the changes of a step and its comparisons. */
    interface StepHook {
        void run(DatabasePair databases, Choices choices) throws IOException, SQLException;
    }

    private record ViewIndex(String viewName, List<TypedSql> columns, String order) {}

    private final DatabasePair databases;
    private final Choices choices;
    private final Choices guardChoices;
    private final String prefix;
    private final TextWidth textWidth;
    private final List<RandomTable> tables = new ArrayList<>();
    private final List<FromItem> relations = new ArrayList<>();
    private final List<FromItem> views = new ArrayList<>();
    private final List<ViewIndex> indexes = new ArrayList<>();
    private final Set<String> nonEmptyViews = new HashSet<>();
    private int changeCount;

    DifferentialRun(DatabasePair databases, long seed, TextWidth textWidth) {
        this.textWidth = textWidth;
        this.databases = databases;
        choices = new Choices(seed);
        guardChoices = new Choices(~seed);
        prefix = "s" + seed + "_";
    }

    /** Returns how many views had rows in at least one comparison. */
    int run(StepHook hook) throws IOException, SQLException {
        createTables();
        createViews(VIEW_COUNT / 4);
        for (int i = 0; i < INITIAL_ROW_COUNT; i++) {
            databases.execute(choices.drawElement(tables).drawUpsert());
        }
        createViews(VIEW_COUNT - views.size());
        createGuardedViews();
        for (int step = 0; step < STEP_COUNT; step++) {
            changeRandomly();
            hook.run(databases, choices);
            compareViews();
        }
        assertThat(changeCount).as("transactions that changed rows").isGreaterThanOrEqualTo(STEP_COUNT);
        for (RandomTable table : tables) {
            databases.execute("DROP TABLE " + table.toFromItem().sql() + " CASCADE");
        }
        return nonEmptyViews.size();
    }

    private void createTables() throws SQLException {
        for (int i = 0; i < TABLE_COUNT; i++) {
            RandomTable table = new RandomTable(choices, prefix + "t" + i, textWidth);
            databases.execute(table.drawDefinition());
            tables.add(table);
            relations.add(table.toFromItem());
        }
    }

    private void createViews(int viewCount) throws SQLException {
        for (int i = 0; i < viewCount; i++) {
            FromItem query = new RandomQueries(choices, relations).drawQuery();
            FromItem view = new FromItem(prefix + "v" + views.size(), query.columns(), query.scanCount());
            String option = choices.drawBoolean(0.15) ? " WITH (join_strategy = 'flat')" : "";
            databases.execute("CREATE MATERIALIZED VIEW " + view.sql() + option + " AS " + query.sql());
            views.add(view);
            relations.add(view);
            while (choices.drawBoolean(0.35)) {
                createIndex(view);
            }
        }
    }

    private void createGuardedViews() throws SQLException {
        var queries = new RandomQueries(guardChoices, relations.subList(0, TABLE_COUNT));
        for (int i = 0; i < GUARDED_VIEW_COUNT; i++) {
            databases.execute("CREATE MATERIALIZED VIEW " + prefix + "g" + i + " AS "
                    + queries.drawGuardedQuery().sql());
        }
    }

    private void createIndex(FromItem view) throws SQLException {
        List<TypedSql> columns = choices.drawSubset(view.columns(), 3);
        String order = columns.stream()
                .map(column -> column.sql() + choices.drawSortOrder())
                .collect(Collectors.joining(", "));
        databases.executeOnLockstep(
                "CREATE INDEX %si%d ON %s (%s)".formatted(prefix, indexes.size(), view.sql(), order));
        indexes.add(new ViewIndex(view.sql(), columns, order));
    }

    private void changeRandomly() throws SQLException {
        if (choices.drawBoolean(0.02)) {
            databases.execute(
                    "TRUNCATE " + choices.drawElement(tables).toFromItem().sql());
        }
        if (choices.drawBoolean(0.2)) {
            databases.executeOnLockstep(
                    "REFRESH MATERIALIZED VIEW " + choices.drawElement(views).sql());
        }
        for (int remaining = choices.drawInt(1, 8); remaining > 0; remaining--) {
            changeCount +=
                    databases.executeTransaction(choices.drawElement(tables).drawTransaction()) ? 1 : 0;
        }
    }

    private void compareViews() throws SQLException {
        for (FromItem view : views) {
            if (databases.assertSameRows("SELECT * FROM " + view.sql()) > 0) {
                nonEmptyViews.add(view.sql());
            }
        }
        for (int i = 0; i < GUARDED_VIEW_COUNT; i++) {
            databases.assertSameRows("SELECT * FROM " + prefix + "g" + i);
        }
        for (ViewIndex index : indexes) {
            TypedSql key = index.columns().getFirst();
            String source = " FROM %s WHERE %s = %s"
                    .formatted(index.viewName(), key.sql(), key.type().drawLiteral(choices));
            databases.assertSameRows("SELECT *" + source);
            if (index.columns().stream().noneMatch(column -> column.type() == ValueType.NUMERIC)) {
                databases.assertSameRows("SELECT " + TypedSql.joinSql(index.columns()) + source + " ORDER BY "
                        + index.order() + " LIMIT 4");
            }
        }
    }
}
