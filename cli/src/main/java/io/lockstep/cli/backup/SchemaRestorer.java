package io.lockstep.cli.backup;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import io.lockstep.cli.transfer.Database;
import io.lockstep.protocol.cluster.ReplicaFailures;
import io.lockstep.runtime.codec.Codec;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.CatalogChange;
import io.lockstep.sql.catalog.CatalogObject;
import io.lockstep.sql.catalog.Declaration;
import io.lockstep.sql.catalog.Index;
import io.lockstep.sql.catalog.InvalidDefinition;
import io.lockstep.sql.catalog.RelationKind;
import io.lockstep.sql.catalog.Table;
import io.lockstep.sql.catalog.TableColumn;
import io.lockstep.sql.catalog.View;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.postgresql.util.PSQLException;
import org.postgresql.util.ServerErrorMessage;

/** Creates the definitions of a backup in stages, so that a view or index that exceeds a limit fails alone. */
final class SchemaRestorer {
    private final Database database;
    private final Catalog saved;

    /** The views and maintained indexes that the cluster has so far. */
    private final Map<Integer, CatalogObject> restoredById = new LinkedHashMap<>();

    private final List<String> indexWarnings = new ArrayList<>();

    SchemaRestorer(Database database, Catalog saved) {
        this.database = database;
        this.saved = saved;
    }

    /** Makes the cluster assign later ids than those of the saved definitions. */
    void reserveIds() throws SQLException {
        publishCatalog(createBaseCatalog(List.of()).retainRelations(Set.of()).withUsers(List.of()));
    }

    /** Creates the users, the sequences, and the tables without their checks, foreign keys and global indexes, and those in {@code unindexedTableNames} without local indexes. */
    void restoreTables(Set<String> unindexedTableNames) throws SQLException {
        publishCatalog(createBaseCatalog(saved.tables().stream()
                .map(table -> new Table(
                        table.id(),
                        table.storageId(),
                        table.revision(),
                        table.name(),
                        table.columns(),
                        table.primaryKeyName(),
                        table.primaryKey(),
                        List.of(),
                        List.of(),
                        unindexedTableNames.contains(table.name())
                                ? List.of()
                                : table.localIndexes().stream()
                                        .filter(index -> !table.isGlobal(index))
                                        .toList(),
                        /* isFollowed= */ false))
                .toList()));
    }

    /** Completes the tables, and builds the views and maintained indexes. */
    void restoreDependents() throws SQLException {
        publishCatalog(getRestoredCatalog());
        if (tryBuild(ImmutableList.copyOf(Iterables.concat(saved.views(), saved.indexes()))) == null) {
            return;
        }
        for (Table table : saved.tables()) {
            restoreIndexes(table);
        }
        for (View view : saved.views()) {
            restoreView(view);
        }
    }

    Catalog getRestoredCatalog() {
        return createBaseCatalog(List.copyOf(saved.tables())).withDefinitions(List.copyOf(restoredById.values()));
    }

    /** Describes each definition that is invalid or missing. */
    List<String> listWarnings() {
        Catalog restored = getRestoredCatalog();
        Stream<String> defaultWarnings = restored.tables().stream()
                .flatMap(table -> table.columns().stream()
                        .filter(column -> hasUnresolvedDefault(restored, column))
                        .map(column ->
                                "the default of column \"%s\" of table \"%s\" was not restored, because it names an omitted index"
                                        .formatted(column.name(), table.name())));
        return Streams.concat(
                        InvalidDefinition.listAll(restored).stream().map(InvalidDefinition::message),
                        indexWarnings.stream(),
                        defaultWarnings)
                .toList();
    }

    /** Restores {@code view} after its inputs, as an {@link InvalidDefinition} if it cannot be built. */
    private View restoreView(View view) throws SQLException {
        if (restoredById.get(view.id()) instanceof View restored) {
            return restored;
        }
        String failure = null;
        for (int inputId : view.listInputIds()) {
            View input = saved.findView(inputId);
            if (input != null && restoreView(input).bindingError() != null) {
                failure = "its input \"" + input.name() + "\" is invalid";
            }
        }
        failure = failure == null ? tryBuildView(view) : failure;
        if (failure == null) {
            restoreIndexes(view);
            return view;
        }
        String message = "%s \"%s\" is invalid since a restore, and must be replaced or dropped: %s"
                .formatted(RelationKind.of(view), view.name(), failure);
        View invalid = view.withBindingError(message);
        restoredById.put(view.id(), invalid);
        saved.getIndexes(view.id()).forEach(index -> restoredById.put(index.id(), index));
        publishCatalog(getRestoredCatalog());
        return invalid;
    }

    /** Builds {@code view} with the first of its indexes that is within the limits. Its implicit index need not be. */
    private @Nullable String tryBuildView(View view) throws SQLException {
        String failure = null;
        for (Index index : saved.getIndexes(view.id())) {
            failure = tryBuild(List.of(view, index));
            if (failure == null) {
                return null;
            }
        }
        return failure == null ? tryBuild(List.of(view)) : failure;
    }

    private void restoreIndexes(CatalogObject relation) throws SQLException {
        for (Index index : saved.getIndexes(relation.id())) {
            String failure = restoredById.containsKey(index.id()) ? null : tryBuild(List.of(index));
            if (failure != null) {
                List<String> columnNames = Lists.transform(
                        index.getColumns(),
                        column -> relation instanceof View view
                                ? view.columns().get(column).name()
                                : ((Table) relation).columns().get(column).name());
                indexWarnings.add("index \"%s\" on \"%s\" (%s) was not restored: %s"
                        .formatted(index.name(), relation.name(), String.join(", ", columnNames), failure));
            }
        }
    }

    /** Adds {@code definitions} and returns null, or returns the message of the limit that their build exceeds. */
    private @Nullable String tryBuild(List<CatalogObject> definitions) throws SQLException {
        try {
            publishCatalog(getRestoredCatalog().withDefinitions(definitions));
        } catch (PSQLException e) {
            ServerErrorMessage error = e.getServerErrorMessage();
            if (error == null
                    || !ReplicaFailures.isLimitExceeded(new SqlError(requireNonNull(error.getSQLState()), ""))) {
                throw e;
            }
            return requireNonNull(error.getMessage());
        }
        definitions.forEach(definition -> restoredById.put(definition.id(), definition));
        return null;
    }

    private Catalog createBaseCatalog(List<Table> tables) {
        return new Catalog(new Catalog.Contents(
                saved.version(),
                saved.nextId(),
                tables,
                List.of(),
                List.of(),
                List.copyOf(saved.sequences()),
                saved.users(),
                List.of(),
                saved.featureVersion(),
                List.of(),
                saved.listDeclarations(Declaration.class)));
    }

    /** Omits the defaults that name a view or an index until {@code catalog} has it. */
    private static Catalog omitUnresolvedDefaults(Catalog catalog) {
        return catalog.withDefinitions(catalog.tables().stream()
                .filter(table -> table.columns().stream().anyMatch(column -> hasUnresolvedDefault(catalog, column)))
                .<CatalogObject>map(table -> table.withColumns(table.columns().stream()
                        .map(column -> hasUnresolvedDefault(catalog, column)
                                ? column.withDefault(null, TableColumn.Identity.NONE)
                                : column)
                        .toList()))
                .toList());
    }

    private static boolean hasUnresolvedDefault(Catalog catalog, TableColumn column) {
        return column.getReferencedRelationIds().stream().anyMatch(id -> catalog.findRelation(id) == null);
    }

    private void publishCatalog(Catalog catalog) throws SQLException {
        database.execute("ALTER SYSTEM SET restore_catalog = '"
                + CatalogChange.Restore.formatPrefix(catalog.featureVersion())
                + Base64.getEncoder().encodeToString(Codec.of(Catalog.class).encode(omitUnresolvedDefaults(catalog)))
                + "'");
    }
}
