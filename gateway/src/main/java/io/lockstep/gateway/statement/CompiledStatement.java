package io.lockstep.gateway.statement;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import io.lockstep.gateway.query.PageRead;
import io.lockstep.gateway.query.PreparedLockingQuery;
import io.lockstep.gateway.query.PreparedQuery;
import io.lockstep.gateway.query.SystemViews;
import io.lockstep.gateway.session.Session;
import io.lockstep.gateway.write.PreparedWrite;
import io.lockstep.pgwire.BackendMessages;
import io.lockstep.pgwire.FormatCodes;
import io.lockstep.protocol.shard.ShardPlan;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.runtime.work.WorkMeter;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.Privilege;
import io.lockstep.sql.catalog.Table;
import io.lockstep.sql.catalog.TableLock;
import io.lockstep.sql.plan.BoundStatement;
import io.lockstep.sql.plan.Command;
import io.lockstep.sql.plan.CopyOptions;
import io.lockstep.sql.plan.LockingQuery;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.plan.Plans;
import io.lockstep.sql.plan.ResultColumn;
import io.lockstep.sql.plan.SessionCommand;
import io.lockstep.sql.plan.WritePlan;
import io.lockstep.sql.type.SqlType;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A bound statement with the executable forms of its plans, which are created on first use. */
final class CompiledStatement {
    /** The statement of an empty query string, and the only one without a tag. */
    static final BoundStatement EMPTY_STATEMENT = new BoundStatement(
            new Command.Query(Plans.SINGLE_ROW, null), "", List.of(), null, true, List.of(), List.of());

    private final Catalog catalog;
    private final BindingSettings settings;
    private final BoundStatement bound;
    private final Function<Catalog, BoundStatement> rebinder;
    private final Privilege requiredPrivilege;
    private final @Nullable PreparedQuery query;
    private final @Nullable PageRead pageRead;

    private final List<PreparedLockingQuery> lockingQueries;
    private @Nullable PreparedWrite write;

    private @Nullable FormatCodes describedFormats;
    private byte[] rowDescription = {};

    CompiledStatement(
            Catalog completeCatalog,
            BindingSettings settings,
            BoundStatement bound,
            Function<Catalog, BoundStatement> rebinder) {

        this.settings = settings;
        this.bound = bound;

        this.catalog = selectUsedRelations(completeCatalog);
        this.lockingQueries = bound.lockingQueries().stream()
                .map(definition -> new PreparedLockingQuery(catalog, definition))
                .toList();
        this.rebinder = rebinder;
        this.requiredPrivilege = lockingQueries.isEmpty() ? getRequiredPrivilege(bound.command()) : Privilege.WRITE;
        Command.Query queryCommand = findQuery(bound.command());
        this.query = queryCommand == null
                ? null
                : new PreparedQuery(catalog, queryCommand.plan(), bound.command() instanceof Command.DeclareCursor);
        // A page read chooses its index on the loop, which takes too long for a statement of this size.
        boolean isLarge = WorkMeter.getCurrent().isInComputation()
                && WorkMeter.getCurrent().getTotalUnits() > WorkMeter.BLOCKING_BUDGET_UNITS;
        this.pageRead =
                query != null && !isLarge && bound.command() instanceof Command.Query ? query.createPageRead() : null;
        if (WorkMeter.getCurrent().isInComputation() && findWrite(bound.command()) != null) {
            // The first use would be on the loop.
            var _ = getWrite();
        }
    }

    boolean isValidFor(Catalog currentCatalog, Session session) {
        return catalog.version() == currentCatalog.version() && settings.matches(session);
    }

    boolean needsCompleteCatalog() {
        return command() instanceof Command.Ddl
                || command() instanceof Command.DefineUser
                || command() instanceof Command.Subscribe;
    }

    /** Unless the statement {@link #needsCompleteCatalog}, this may have only the relations that it uses. */
    Catalog catalog() {
        return catalog;
    }

    BoundStatement bound() {
        return bound;
    }

    Command command() {
        return bound.command();
    }

    boolean isEmpty() {
        return bound.tag().isEmpty();
    }

    Privilege requiredPrivilege() {
        return requiredPrivilege;
    }

    @Nullable
    PageRead pageRead() {
        return pageRead;
    }

    /** Returns the queries with FOR UPDATE that must run first, in their order. */
    List<PreparedLockingQuery> getLockingQueries() {
        return lockingQueries;
    }

    PreparedQuery getQuery() {
        return requireNonNull(query, bound.tag());
    }

    PreparedWrite getWrite() {
        if (write == null) {
            write = new PreparedWrite(
                    catalog,
                    requireNonNull(findWrite(command())),
                    bound.parameterTypes().size(),
                    newer -> {
                        BoundStatement rebound = rebinder.apply(newer);
                        if (!listInputTypes(rebound).equals(listInputTypes(bound))
                                || !ResultColumn.haveEqualNamesAndTypes(bound.columns(), rebound.columns())) {
                            throw new SqlException(
                                    SqlState.SERIALIZATION_FAILURE,
                                    "a concurrent schema change altered the statement's input or result");
                        }
                        return requireNonNull(findWrite(rebound.command()));
                    });
        }
        return write;
    }

    /** Returns the notices of this DDL statement under {@code other}, which name what it skips, or null if it fails there. */
    @Nullable
    List<String> listNoticesIn(Catalog other) {
        try {
            return rebinder.apply(other).command() instanceof Command.Ddl ddl ? ddl.notices() : List.of();
        } catch (SqlException _) {
            return null;
        }
    }

    /** Clients describe every execution, so the message is kept for the last formats. */
    void writeRowDescription(ByteWriter out, FormatCodes formats) {
        if (!formats.equals(describedFormats)) {
            ByteWriter message = new ByteWriter();
            BackendMessages.writeRowDescription(message, requireNonNull(bound.columns()), formats);
            rowDescription = message.toByteArray();
            describedFormats = formats;
        }
        out.writeBytes(rowDescription);
    }

    /** Returns whether the statement reads or writes a table or view. */
    boolean accessesRows() {
        return findWrite(command()) != null || !lockingQueries.isEmpty() || (query != null && query.readsStoredRows());
    }

    /** Returns whether the statement is a query of stored rows that locks and changes nothing. */
    boolean isPlainRead() {
        return command() instanceof Command.Query && onlyReadsRows();
    }

    /** Like {@link #isPlainRead}, but also true for COPY TO and DECLARE of such a query, and for SUBSCRIBE. */
    boolean onlyReadsRows() {
        Command.Query select = findQuery(command());
        return select == null
                ? command() instanceof Command.Subscribe || command() instanceof Command.Export
                : select.lock() == null
                        && lockingQueries.isEmpty()
                        && getQuery().readsStoredRows()
                        && !getQuery().hasSideEffects();
    }

    /** Returns false for statements that concern only the session or the node's status, and so run without a lease. */
    boolean needsCurrentSchema() {
        return switch (command()) {
            case SessionCommand.Show show -> show.name().equals("is_superuser");
            case SessionCommand.Prepare _ -> true;
            case SessionCommand _ -> false;
            case Command.Query select -> !isEmpty() && !SystemViews.readsOnlyNodeStatus(select.plan());
            default -> true;
        };
    }

    /** Returns the scans of a query, or of a write's source and subqueries. */
    private List<Plan.Scan> listSourceScans() {
        return Plans.getScans(listAccessPlans(catalog).getLast());
    }

    /** Returns whether {@code other} has the same definition of everything that the statement reads and writes. */
    boolean accessesSameRelationsIn(Catalog other) {
        return listAccessPlans(catalog).stream().allMatch(plan -> scansSameRelationsIn(other, plan));
    }

    /** Returns whether the statement writes a table of {@code lock}, or could read what its owner has not committed. */
    boolean conflictsWith(TableLock lock) {
        if (!accessesRows()) {
            return false;
        }
        WritePlan writePlan = findWritePlan();
        return (writePlan != null && lock.blocksWrite(catalog, writePlan))
                || listAccessPlans(catalog).stream().anyMatch(plan -> lock.blocksRead(catalog, plan));
    }

    /** Returns whether the statement reads a view that writes to {@code tableIds} can change, also by a cascade. */
    boolean readsViewOf(IntSet tableIds) {
        return accessesRows()
                && listSourceScans().stream()
                        .filter(Plan.ViewScan.class::isInstance)
                        .flatMap(view -> Plans.getScans(Plans.expandScans(view, catalog)).stream())
                        .anyMatch(scan -> scan instanceof Plan.TableScan(Table table, var _)
                                && Arrays.stream(ShardPlan.listLockGroup(catalog, table.id()))
                                        .anyMatch(tableIds::contains));
    }

    @Nullable
    WritePlan findWritePlan() {
        Command.Write change = findWrite(command());
        return change == null ? null : change.plan();
    }

    /** A prepared statement may stay unused for long, and must not keep all relations of its version in memory. */
    private Catalog selectUsedRelations(Catalog complete) {
        if (needsCompleteCatalog()) {
            return complete;
        }
        Set<Integer> ids = new TreeSet<>();
        complete.tableLocks().forEach(lock -> ids.addAll(lock.tableIds()));
        if (findWrite(command()) != null || findQuery(command()) != null) {
            listAccessPlans(complete).forEach(plan -> addUsedRelationIds(complete, plan, ids));
        }
        return complete.retainRelations(ids);
    }

    private static void addUsedRelationIds(Catalog complete, Plan plan, Set<Integer> ids) {
        for (Plan.Scan scan : Plans.getScans(plan)) {
            if (scan instanceof Plan.TableScan(Table table, var _)) {
                ShardPlan.listRelatedTables(complete, table.id()).forEach(related -> ids.add(related.id()));
                ids.addAll(Ints.asList(ShardPlan.listLockGroup(complete, table.id())));
            } else if (scan instanceof Plan.ViewScan view && ids.add(view.viewId())) {
                addUsedRelationIds(complete, complete.getView(view.viewId()).plan(), ids);
            }
        }
    }

    /** Returns plans that scan everything that the statement reads and writes. */
    private List<Plan> listAccessPlans(Catalog schema) {
        Plan reads = bound.lockingQueries().isEmpty()
                ? combineReads()
                : new Plan.UnionAll(Stream.concat(
                                Stream.of(combineReads()),
                                bound.lockingQueries().stream().map(LockingQuery::combinePlans))
                        .toList());
        WritePlan writePlan = findWritePlan();
        List<Plan> plans = new ArrayList<>();
        // The other plans have the queries of plain views in place of their scans.
        bound.requiredGrants().stream()
                .map(grant -> schema.findView(grant.relationId()))
                .filter(view -> view != null && view.isPlain())
                .forEach(view -> plans.add(Plans.scanView(view)));
        if (writePlan != null) {
            plans.add(Plans.scanTable(schema.getTable(writePlan.tableId())));
        }
        plans.add(reads);
        return plans;
    }

    /** Returns the plan of a query, or one that contains the source and the subqueries of a write. */
    private Plan combineReads() {
        Command.Write change = findWrite(command());
        return change == null ? requireNonNull(findQuery(command())).plan() : change.combineReads();
    }

    private boolean scansSameRelationsIn(Catalog other, Plan plan) {
        return Plans.getScans(plan).stream().allMatch(scan -> switch (scan) {
            case Plan.TableScan table ->
                other.findTable(table.table().id()) != null
                        && listTableVersions(other, table.table()).equals(listTableVersions(catalog, table.table()));
            case Plan.ViewScan view ->
                catalog.getView(view.viewId()).equals(other.findView(view.viewId()))
                        && scansSameRelationsIn(
                                other, catalog.getView(view.viewId()).plan());
            case Plan.SystemScan _ -> true;
        });
    }

    private static List<List<Integer>> listTableVersions(Catalog schema, Table root) {
        return ShardPlan.listRelatedTables(schema, root.id()).stream()
                .map(table -> List.of(table.storageId(), table.revision()))
                .toList();
    }

    static Command.@Nullable Query findQuery(Command command) {
        return switch (command) {
            case Command.Query select -> select;
            case Command.CopyTo copy -> new Command.Query(copy.plan(), null);
            case Command.DeclareCursor cursor -> findQuery(cursor.query().command());
            case Command.Explain explain
            when explain.executes() -> findQuery(explain.statement().command());
            default -> null;
        };
    }

    private static Command.@Nullable Write findWrite(Command command) {
        return switch (command) {
            case Command.Write change -> change;
            case Command.CopyFrom copy -> copy.insert();
            case Command.Explain explain
            when explain.executes() -> findWrite(explain.statement().command());
            default -> null;
        };
    }

    private static Privilege getRequiredPrivilege(Command command) {
        return switch (command) {
            case Command.Query select -> select.lock() == null ? Privilege.READ : Privilege.WRITE;
            case Command.DeclareCursor cursor ->
                getRequiredPrivilege(cursor.query().command());
            case Command.Explain explain
            when explain.executes() -> getRequiredPrivilege(explain.statement().command());
            case Command.CopyTo _,
                    Command.Export _,
                    Command.Subscribe _,
                    Command.Explain _,
                    Command.Execute _,
                    SessionCommand _ -> Privilege.READ;
            case Command.DefineUser _ ->
                Privilege.READ; // Users may change their own password; the rest is checked later.
            case Command.Write _ -> Privilege.WRITE;
            case Command.CopyFrom copy ->
                copy.options().format() == CopyOptions.Format.PACKED ? Privilege.ADMIN : Privilege.WRITE;
            default -> Privilege.ADMIN;
        };
    }

    private static List<SqlType> listInputTypes(BoundStatement statement) {
        return statement.command() instanceof Command.CopyFrom copy
                ? Lists.transform(copy.columns(), ResultColumn::type)
                : statement.parameterTypes();
    }
}
