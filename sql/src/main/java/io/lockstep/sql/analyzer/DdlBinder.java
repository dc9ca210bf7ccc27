package io.lockstep.sql.analyzer;

import com.google.common.collect.Lists;
import io.lockstep.sql.Identifiers;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.CatalogChange;
import io.lockstep.sql.catalog.CatalogObject;
import io.lockstep.sql.catalog.Index;
import io.lockstep.sql.catalog.Namespace;
import io.lockstep.sql.catalog.RelationKind;
import io.lockstep.sql.catalog.Sequence;
import io.lockstep.sql.catalog.Table;
import io.lockstep.sql.catalog.TableColumn;
import io.lockstep.sql.catalog.View;
import io.lockstep.sql.parser.SqlParser;
import io.lockstep.sql.parser.SqlText;
import io.lockstep.sql.plan.Command;
import io.lockstep.sql.plan.Optimizer;
import io.lockstep.sql.plan.Plans;
import io.lockstep.sql.plan.ResultColumn;
import io.lockstep.sql.syntax.DdlSyntax;
import io.lockstep.sql.syntax.FromItem;
import io.lockstep.sql.syntax.RelationName;
import io.lockstep.sql.syntax.SequenceOptions;
import io.lockstep.sql.type.SqlType;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Binds schema statements to {@link CatalogChange}s. */
final class DdlBinder {
    private final Analysis analysis;
    private final Catalog catalog;
    private final RelationResolver relations;

    DdlBinder(Analysis analysis) {
        this.analysis = analysis;
        catalog = analysis.getCatalog();
        relations = analysis.getRelations();
    }

    Command bind(DdlSyntax ddl) {
        Command command = switch (ddl) {
            case DdlSyntax.CreateTable create ->
                bindCreate(
                        create.name(),
                        create.ifNotExists(),
                        name -> new TableBinder(
                                        analysis, Table.of(CatalogObject.UNASSIGNED_ID, name, List.of(), List.of()))
                                .bind(create.actions()));
            case DdlSyntax.CreateView create -> bindCreateView(create);
            case DdlSyntax.CreateIndex create -> {
                IndexBinder binder = new IndexBinder(analysis, create);
                yield bindCreate(binder.getName(), create.ifNotExists(), binder::createCommand);
            }
            case DdlSyntax.CreateSequence create ->
                bindCreate(
                        create.name(),
                        create.ifNotExists(),
                        name -> createCommand(new CatalogChange.CreateSequence(
                                createSequence(name, create.options(), SqlType.BIGINT, 0))));
            case DdlSyntax.AlterTable alter ->
                bindAlter(
                        alter.name(),
                        alter.ifExists(),
                        () -> new TableBinder(analysis, relations.getTable(alter.name())).bind(alter.actions()));
            case DdlSyntax.Rename rename ->
                bindAlter(
                        rename.name(),
                        rename.ifExists(),
                        () -> createCommand(
                                bindRename(relations.getRelation(rename.name(), rename.kind()), rename.newName())));
            case DdlSyntax.AlterSequence alter ->
                bindAlter(alter.name(), alter.ifExists(), () -> bindAlterSequence(alter));
            case DdlSyntax.OnDeclaration declaration -> new DeclarationBinder(analysis).bind(declaration);
            case DdlSyntax.Drop drop -> new DropBinder(analysis).bindDrop(drop);
            case DdlSyntax.Truncate truncate -> new DropBinder(analysis).bindTruncate(truncate);
            case DdlSyntax.RefreshView refresh -> new Command.RefreshView(getViewId(refresh.name()));
            case DdlSyntax.ChangeGrants grants -> createCommand(new GrantBinder(analysis).bindGrants(grants));
            case DdlSyntax.GrantUsage usage -> new GrantBinder(analysis).bindUsage(usage);
            case DdlSyntax.RevokePrivilege revoke -> createCommand(new GrantBinder(analysis).bindRevoke(revoke));
            case DdlSyntax.DropUser drop ->
                drop.ifExists() && catalog.findUser(drop.name()) == null
                        ? createSkip("role \"" + drop.name() + "\" does not exist")
                        : createCommand(new CatalogChange.DropUser(drop.name()));
        };
        if (!analysis.getParameterTypes().isEmpty()) {
            throw SqlException.unsupported("a parameter in a schema statement");
        }
        if (command instanceof Command.Ddl bound && bound.change() != null) {
            DefinitionLimits.checkChange(catalog, bound.change());
            if (!relations.getExtendedSchemas().isEmpty()) {
                Stream<CatalogChange> requirements =
                        relations.getExtendedSchemas().stream().map(CatalogChange.RequireSchema::new);
                return new Command.Ddl(
                        new CatalogChange.Batch(Stream.concat(requirements, Stream.of(bound.change()))
                                .toList()),
                        bound.notices(),
                        bound.rowChecks());
            }
        }
        return command;
    }

    private Command bindCreate(RelationName name, boolean ifNotExists, Function<String, Command> binder) {
        String storedName = relations.getNewName(name);
        if (catalog.findObject(storedName) == null) {
            return binder.apply(storedName);
        }
        if (catalog.findRelation(storedName) == null) {
            throw new SqlException(SqlState.DUPLICATE_OBJECT, "type \"" + name.name() + "\" already exists");
        }
        String message = "relation \"" + name.name() + "\" already exists";
        if (!ifNotExists) {
            throw new SqlException(SqlState.DUPLICATE_TABLE, message);
        }
        return createSkip(message);
    }

    private Command bindAlter(RelationName name, boolean ifExists, Supplier<Command> binder) {
        return ifExists && relations.findRelation(name) == null
                ? createSkip("relation \"" + name + "\" does not exist")
                : binder.get();
    }

    private Command bindCreateView(DdlSyntax.CreateView create) {
        String storedName = relations.getNewName(create.name());
        if (create.orReplace() && catalog.findRelation(storedName) != null) {
            int id = relations
                    .getRelation(
                            new RelationName(
                                    Namespace.PUBLIC, storedName, create.name().position()),
                            create.isPlain() ? RelationKind.VIEW : RelationKind.MATERIALIZED_VIEW)
                    .id();
            return createCommand(new CatalogChange.ReplaceView(qualifyText(bindView(create, id), storedName)));
        }
        return bindCreate(
                create.name(),
                create.ifNotExists(),
                name -> createCommand(new CatalogChange.CreateView(
                        qualifyText(bindView(create, CatalogObject.UNASSIGNED_ID), name))));
    }

    /** The stored text must mean the same without this session's search path. */
    private View qualifyText(View view, String storedName) {
        String sql = view.sql();
        if (!relations.getNamespace().listSearchedSchemas().equals(Namespace.DEFAULT_SEARCH_PATH)) {
            Analysis textAnalysis = new Analysis(catalog, Map.of(), analysis.getSession(), List.of());
            var _ = new QueryBinder(textAnalysis, Scope.EMPTY).bind(SqlParser.parseQuery(sql));
            Map<FromItem.Named, String> names = new HashMap<>();
            textAnalysis.getRelationReferences().stream()
                    .filter(reference ->
                            reference.name().schema() == null && relations.findRelation(reference.name()) != null)
                    .forEach(reference -> names.put(
                            reference,
                            relations
                                    .getNamespace()
                                    .formatQualifiedName(relations
                                            .getTableOrView(reference.name())
                                            .name())));
            sql = SqlText.replaceNames(sql, names, Map.of());
        }
        return new View(
                view.id(),
                storedName,
                view.columns(),
                view.plan(),
                sql,
                view.isFlat(),
                /* bindingError= */ null,
                view.isPlain());
    }

    private Command bindAlterSequence(DdlSyntax.AlterSequence alter) {
        Sequence sequence = (Sequence) relations.getRelation(alter.name(), RelationKind.SEQUENCE);
        if (alter.cacheSize() != null) {
            sequence = sequence.withCacheSize(alter.cacheSize());
        }
        if (alter.type() != null) {
            if (!alter.type().isInteger()
                    || alter.type().length() < sequence.type().length()) {
                throw SqlException.unsupported(
                        "changing a sequence's type from " + sequence.type() + " to " + alter.type());
            }
            sequence = sequence.withType(alter.type());
        }
        return createCommand(new CatalogChange.ReplaceSequence(
                alter.ownerColumn() == null ? sequence : changeOwner(sequence, alter.ownerColumn())));
    }

    private Sequence changeOwner(Sequence sequence, List<String> columnName) {
        Table table = columnName.isEmpty() ? null : relations.getTable(RelationName.ofColumn(columnName));
        Sequence owned = table == null
                ? sequence.withOwner(0, 0)
                : sequence.withOwner(table.id(), RelationResolver.getColumn(table, columnName.getLast()));
        if (owned.equals(sequence)) {
            return sequence;
        }
        if ((sequence.ownerTableId() != 0
                        && catalog.getTable(sequence.ownerTableId())
                                        .columns()
                                        .get(sequence.ownerColumn())
                                        .identity()
                                != TableColumn.Identity.NONE)
                || (table != null && catalog.findOwnedSequence(table.id(), owned.ownerColumn()) != null)) {
            throw SqlException.unsupported("changing the sequence of a serial or identity column");
        }
        return owned;
    }

    private int getViewId(RelationName name) {
        return relations.getRelation(name, RelationKind.MATERIALIZED_VIEW).id();
    }

    View bindView(DdlSyntax.CreateView create, int id) {
        analysis.recordViewDefinition(create.isPlain());
        BoundQuery query =
                new QueryBinder(analysis, Scope.EMPTY).bind(create.query()).withColumnNames(create.columnNames());
        if (query.columns().isEmpty()) {
            throw SqlException.unsupported("a view without columns");
        }
        if (Plans.containsExpression(query.plan(), KeyTypes::parsesEnum)) {
            throw SqlException.unsupported("a cast from text to an enum in a view");
        }
        RelationResolver.checkDistinctColumns(Lists.transform(query.columns(), ResultColumn::name));
        List<ResultColumn> columns = query.columns().stream()
                .map(column -> ResultColumn.of(column.name(), TableBinder.requireStorable(column.type())))
                .toList();
        return new View(
                id,
                create.name().name(),
                columns,
                create.isPlain()
                        ? Optimizer.pruneColumns(query.plan())
                        : Optimizer.optimizeView(ViewTimeZone.storeZone(query.plan(), analysis.getSession())),
                create.sql(),
                create.isFlat(),
                /* bindingError= */ null,
                create.isPlain());
    }

    private CatalogChange bindRename(CatalogObject relation, String localName) {
        String newName = relations.getNewSiblingName(relation.name(), localName);
        if (relation instanceof Table table) {
            TableDraft draft = new TableDraft(table);
            draft.name = newName;
            return draft.toChange();
        }
        if (relation instanceof Index index && catalog.findIndex(index.id()) == null) {
            TableDraft draft = new TableDraft(catalog.getTable(index.relationId()));
            if (!Collections.replaceAll(draft.localIndexes, index, index.withName(newName))) {
                draft.primaryKeyName = newName;
            }
            return draft.toChange();
        }
        return new CatalogChange.Rename(relation.id(), newName);
    }

    static Sequence createSequence(String name, SequenceOptions options, SqlType defaultType, int ownerColumn) {
        SqlType type = Objects.requireNonNullElse(options.type(), defaultType);
        if (!type.isInteger()) {
            throw new SqlException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "a sequence or identity must be smallint, integer or bigint, not " + type);
        }
        long typeMaximum = Sequence.getTypeMaximum(type);
        boolean isAscending = options.increment() > 0;
        long minValue = Objects.requireNonNullElse(options.minValue(), isAscending ? 1 : ~typeMaximum);
        long maxValue = Objects.requireNonNullElse(options.maxValue(), isAscending ? typeMaximum : -1);
        long start = Objects.requireNonNullElse(options.start(), isAscending ? minValue : maxValue);
        if (options.increment() == 0
                || minValue < ~typeMaximum
                || maxValue > typeMaximum
                || minValue >= maxValue
                || start < minValue
                || start > maxValue) {
            throw new SqlException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "invalid options for a sequence of type %s: INCREMENT %d MINVALUE %d MAXVALUE %d START %d"
                            .formatted(type, options.increment(), minValue, maxValue, start));
        }
        return new Sequence(
                CatalogObject.UNASSIGNED_ID,
                name,
                type,
                start,
                options.increment(),
                minValue,
                maxValue,
                CatalogObject.UNASSIGNED_ID,
                ownerColumn,
                options.cacheSize(),
                /* restartCounterId= */ 0);
    }

    /** Returns a name such as {@code orders_status_idx}, with a number appended if that one is taken. */
    static String generateName(
            String relationName,
            List<String> columnNames,
            String suffix,
            UnaryOperator<String> toStoredName,
            Predicate<String> isTaken) {
        String stem =
                Stream.concat(Stream.of(relationName), columnNames.stream()).collect(Collectors.joining("_"));
        for (int attempt = 0; ; attempt++) {
            String ending = "_" + suffix + (attempt == 0 ? "" : attempt);
            String name = toStoredName.apply(
                    Identifiers.truncate(stem, Identifiers.MAX_BYTE_LENGTH - ending.length()) + ending);
            if (!isTaken.test(name)) {
                return name;
            }
        }
    }

    static Command createCommand(CatalogChange change) {
        return new Command.Ddl(change, List.of(), List.of());
    }

    static Command createSkip(String reason) {
        return new Command.Ddl(null, List.of(reason + ", skipping"), List.of());
    }
}
