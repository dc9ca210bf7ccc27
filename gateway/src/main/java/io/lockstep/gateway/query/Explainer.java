package io.lockstep.gateway.query;

import com.google.common.collect.Lists;
import io.lockstep.gateway.session.Session;
import io.lockstep.protocol.cluster.DataflowDefinition;
import io.lockstep.protocol.layout.IndexLayout;
import io.lockstep.protocol.layout.LayoutPrinter;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.Index;
import io.lockstep.sql.catalog.View;
import io.lockstep.sql.plan.AccessPath;
import io.lockstep.sql.plan.BoundStatement;
import io.lockstep.sql.plan.Command;
import io.lockstep.sql.plan.GlobalIndexLookup;
import io.lockstep.sql.plan.LockingQuery;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.plan.PlanPrinter;
import io.lockstep.sql.plan.ResultColumn;
import io.lockstep.sql.plan.ScanQuery;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** EXPLAIN: the plan, and for each scan where its rows come from and how consistent they are. */
public final class Explainer {
    private final Session session;
    private final Catalog catalog;

    private Explainer(Session session) {
        this.session = session;
        this.catalog = session.transaction().getCatalog();
    }

    public static List<Object[]> explain(Session session, BoundStatement statement) {
        Explainer explainer = new Explainer(session);
        List<String> lines = switch (statement.command()) {
            case Command.Query query -> explainer.explainQuery(query.plan());
            case Command.Write write -> explainer.explainWrite(write);
            default -> throw SqlException.unsupported("EXPLAIN " + statement.tag());
        };
        return Stream.concat(lines.stream(), statement.lockingQueries().stream().flatMap(explainer::explainLocking))
                .map(line -> new Object[] {line})
                .toList();
    }

    private List<String> explainQuery(Plan plan) {
        boolean isKeyedRead = new PreparedQuery(catalog, plan).isKeyedRead(session);
        return PlanPrinter.print(plan, query -> describeScan(query, isKeyedRead));
    }

    private Stream<String> explainLocking(LockingQuery query) {
        return Stream.concat(
                Stream.of("Lock the candidates of \"" + query.resultName() + "\", and read them again"),
                explainQuery(query.candidates()).stream().map(line -> "  " + line));
    }

    private List<String> explainWrite(Command.Write write) {
        List<String> lines = new ArrayList<>();
        lines.add(write.plan().getClass().getSimpleName() + " on "
                + catalog.getTable(write.plan().tableId()).name());
        lines.add("  Route: the shard leader of "
                + (write.source() == null ? "one shard key value" : "each input row's shard key value"));
        if (write.source() != null) {
            explainQuery(write.source()).forEach(line -> lines.add("  " + line));
        }
        return lines;
    }

    private List<String> describeScan(ScanQuery query, boolean isKeyedRead) {
        if (query.scan() instanceof Plan.SystemScan) {
            return List.of();
        }
        if (isKeyedRead) {
            return List.of("Read: linearizable, from the leader of one shard");
        }
        IndexChooser indexes = new IndexChooser(
                session.lane().cluster(), catalog, new ScanCache(query.scan()), IndexAccess.CURRENT_CUT);
        IndexAccess access = indexes.chooseIndex(query);
        GlobalIndexLookup lookup = indexes.chooseLookup(query);
        if (lookup != null) {
            return List.of(
                    "Read: index look-up at one cut, on the shards of the entry and of its row",
                    "Index: " + lookup.index().name());
        }
        if (access == null) {
            AccessPath path =
                    query.getAccessPath(((Plan.TableScan) query.scan()).table().getPrimaryKeyOrder());
            return List.of("Read: scan at one cut, of "
                    + (path.prefix().isEmpty() ? "all shards" : "the shards of the given keys"));
        }
        DataflowDefinition definition = access.dataflow().definition();
        Index index = catalog.findIndex(definition.indexId());
        List<String> notes = new ArrayList<>();
        notes.add("Read: "
                + (access.path().prefix().isEmpty() ? "scan at one cut, of all partitions" : "index range at one cut"));
        notes.add("Index: " + (index == null ? "(implicit)" : index.name())
                + (access.isOrdered() ? "" : ", followed by a sort"));
        if (query.scan() instanceof Plan.ViewScan scan) {
            notes.addAll(describeLayout(catalog.getView(scan.viewId()), definition));
        }
        return notes;
    }

    private static List<String> describeLayout(View view, DataflowDefinition definition) {
        IndexLayout layout = definition.planLayout();
        return LayoutPrinter.print(layout, Lists.transform(view.columns(), ResultColumn::name));
    }
}
