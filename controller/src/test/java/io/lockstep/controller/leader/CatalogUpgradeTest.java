package io.lockstep.controller.leader;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.io.Resources;
import io.lockstep.controller.leader.dataflow.CatalogUpgrade;
import io.lockstep.controller.leader.dataflow.MissingDataflows;
import io.lockstep.controller.leader.state.UncommittedState;
import io.lockstep.controller.state.ControllerEntry;
import io.lockstep.controller.state.ControllerRecord;
import io.lockstep.controller.state.ControllerState;
import io.lockstep.protocol.cluster.ClusterMetadata;
import io.lockstep.protocol.cluster.ClusterSettings;
import io.lockstep.protocol.cluster.Cut;
import io.lockstep.protocol.cluster.Dataflow;
import io.lockstep.protocol.cluster.DataflowDefinition;
import io.lockstep.protocol.cluster.GroupPlacement;
import io.lockstep.runtime.codec.Codec;
import io.lockstep.simulation.Simulation;
import io.lockstep.sql.analyzer.Analyzer;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.CatalogChange;
import io.lockstep.sql.catalog.CheckConstraint;
import io.lockstep.sql.catalog.Table;
import io.lockstep.sql.catalog.TableColumn;
import io.lockstep.sql.catalog.TableLock;
import io.lockstep.sql.catalog.View;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.function.EvaluationContext;
import io.lockstep.sql.parser.SqlParser;
import io.lockstep.sql.plan.BoundStatement;
import io.lockstep.sql.plan.Command;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.plan.Plans;
import io.lockstep.sql.plan.SortKey;
import io.lockstep.sql.type.SqlType;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Function;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The upgrade of a cluster that was stopped in the middle of schema changes. */
class CatalogUpgradeTest {
    private final Simulation simulation = new Simulation(1);
    private final Cut cut = Cut.createEmpty(0, 0, 0, 1);
    private final Map<Long, Dataflow> dataflows = new TreeMap<>();
    private Catalog catalog = Catalog.EMPTY.withFeatureVersion(0);

    @BeforeEach
    void createTable() {
        catalog = catalog.apply(bindChange("CREATE TABLE t (id int PRIMARY KEY, name text)"));
    }

    @Test
    void oneEntryDropsOnlyTheDataflowsThatCallAChangedFunction() {
        long unchangedId = createView("unchanged", "SELECT id, upper(name) FROM t");
        createView("changed", "SELECT id, quote_ident(name) FROM t");
        createView("derived", "SELECT * FROM changed");

        ControllerState upgraded = upgrade(List.of());

        assertThat(upgraded.metadata().dataflows()).containsOnlyKeys(unchangedId);
        assertThat(CatalogUpgrade.isNeeded(upgraded.metadata())).isFalse();
        assertThat(upgraded.cuts().latestCut().catalogVersion())
                .isEqualTo(upgraded.metadata().catalog().version());
    }

    @Test
    void pendingChangeIsCompletedAndItsViewBuiltLater() {
        int viewId = catalog.nextId();
        ControllerRecord.Build build = new ControllerRecord.Build(
                new UUID(0, 1),
                bindChange("CREATE MATERIALIZED VIEW v AS SELECT id FROM t"),
                viewId,
                List.of(),
                List.of(),
                0,
                null);
        catalog = catalog.reserveIds(1);

        ControllerState upgraded = upgrade(List.of(build));

        assertThat(upgraded.recordStore().list(ControllerRecord.Build.class)).isEmpty();
        assertThat(MissingDataflows.listIndexIds(upgraded.metadata())).containsExactly(viewId);
    }

    @Test
    void rollbackRestoresReboundDefinitions() {
        Expression literal = new Expression.Literal("a", SqlType.TEXT);
        Function<String, Expression> createCall =
                signature -> new Expression.Call(signature, List.of(literal, literal), SqlType.BOOLEAN);
        TableColumn column = TableColumn.of("id", SqlType.BOOLEAN, true)
                .withDefault(createCall.apply("~(text,text)#2"), TableColumn.Identity.NONE);
        catalog = catalog.apply(
                new CatalogChange.CreateTable(Table.of(0, "dropped", List.of(column), List.of(0)), List.of()));
        TableLock lock = TableLock.createPin(new UUID(0, 1), 0, 0, List.of());
        catalog = catalog.apply(new CatalogChange.Provisional(lock, true, bindChange("DROP TABLE dropped")));

        Catalog restored =
                upgrade(List.of()).metadata().catalog().apply(new CatalogChange.RevertProvisional(lock.ownerId()));

        assertThat(restored.findTable("dropped").columns().getFirst().defaultValue())
                .isEqualTo(createCall.apply("~(text,text)@2"));
    }

    @Test
    void tentativeChangeIsReverted() {
        ControllerRecord change =
                applyTentatively("ALTER TABLE t ADD COLUMN amount int CONSTRAINT unchecked CHECK (amount > 0)");

        ControllerState upgraded = upgrade(List.of(change));

        Table table = upgraded.metadata().catalog().findTable("t");
        assertThat(table.checks()).isEmpty();
        assertThat(table.getVisibleColumns()).hasSize(2);
        assertThat(upgraded.recordStore().list(ControllerRecord.TentativeChange.class))
                .isEmpty();
    }

    @Test
    void revertKeepsAConcurrentAlteration() {
        ControllerRecord change = applyTentatively("ALTER TABLE t ADD CONSTRAINT unchecked CHECK (id > 0)");
        catalog = catalog.apply(bindChange("ALTER TABLE t ADD CONSTRAINT concurrent CHECK (id < 9)"));

        assertThat(upgrade(List.of(change)).metadata().catalog().findTable("t").checks())
                .map(CheckConstraint::name)
                .containsExactly("concurrent");
    }

    @Test
    void pendingTentativeChangeNeverTakesEffect() {
        String sql = "ALTER TABLE t ADD CONSTRAINT unchecked CHECK (id > 0)";
        Catalog before = catalog;
        ControllerRecord.TentativeChange change = applyTentatively(sql);
        catalog = before;
        var build = new ControllerRecord.Build(
                change.key(), bindChange(sql), catalog.nextId(), List.of(), List.of(), 0, null);

        assertThat(upgrade(List.of(change, build))
                        .metadata()
                        .catalog()
                        .findTable("t")
                        .checks())
                .isEmpty();
    }

    /** The file has a catalog that feature version 1 bound, and then the plan of each view's dataflow. */
    @Test
    void version1RebuildsOnlyTheViewsThatEvaluateTooMuch() throws IOException {
        Iterator<byte[]> records = Resources.readLines(Resources.getResource("version-1-views.txt"), UTF_8).stream()
                .map(Base64.getDecoder()::decode)
                .iterator();
        catalog = Codec.of(Catalog.class).decode(records.next());
        catalog.views().forEach(view -> addDataflow(view, Codec.of(Plan.class).decode(records.next()), 3));

        assertThat(upgrade(List.of()).metadata().dataflows().values())
                .map(dataflow -> dataflow.definition().relationName())
                .containsExactlyInAnyOrder("lower", "safe_filter", "safe_branch");
        assertThat(dataflows).hasSize(5);
    }

    private ControllerRecord.TentativeChange applyTentatively(String sql) {
        Catalog before = catalog;
        catalog = catalog.apply(bindChange(sql));
        return new ControllerRecord.TentativeChange(
                new UUID(0, 1), new ControllerRecord.Session(0, 0, 0), before, catalog);
    }

    private CatalogChange bindChange(String sql) {
        BoundStatement bound =
                new Analyzer(catalog, Map.of(), EvaluationContext.EMPTY).analyze(SqlParser.parse(sql), List.of());
        return ((Command.Ddl) bound.command()).change();
    }

    private long createView(String name, String query) {
        catalog = catalog.apply(bindChange("CREATE MATERIALIZED VIEW " + name + " AS " + query));
        View view = (View) catalog.findRelation(name);
        return addDataflow(view, Plans.inlineViews(Plans.scanView(view), catalog), DataflowDefinition.COMPILER_VERSION);
    }

    private long addDataflow(View view, Plan plan, int compilerVersion) {
        long dataflowId = dataflows.size() + 1L;
        DataflowDefinition definition = new DataflowDefinition(
                dataflowId,
                view.id(),
                view.name(),
                view.id(),
                plan,
                List.of(SortKey.ascending(0)),
                false,
                cut,
                1,
                1,
                compilerVersion,
                /* fanOutBudgetRows= */ 0,
                /* restoreTarget= */ null,
                /* layout= */ null);
        dataflows.put(
                dataflowId, new Dataflow(definition, List.of(List.of(0)), List.of(List.of(0)), 0, Dataflow.NEVER));
        return dataflowId;
    }

    private ControllerState upgrade(List<ControllerRecord> records) {
        GroupPlacement controller = GroupPlacement.create(GroupPlacement.CONTROLLER_GROUP_ID, List.of(0));
        ControllerState state = new ControllerState(
                new ClusterMetadata(
                        1, 1, ClusterSettings.DEFAULT, catalog, Map.of(), controller, List.of(), dataflows, cut),
                records);
        List<ControllerEntry> log = new ArrayList<>();
        UncommittedState uncommitted =
                new UncommittedState(simulation.node(0).start().loop(0), /* replication= */ null, state, log::add);
        new CatalogUpgrade(state.metadata(), state.recordStore()).applyTo(uncommitted);
        simulation.runFor(Duration.ofSeconds(1));
        state.apply((ControllerEntry.Update)
                ControllerEntry.CODEC.decode(ControllerEntry.CODEC.encode(Iterables.getOnlyElement(log))));
        return state;
    }
}
