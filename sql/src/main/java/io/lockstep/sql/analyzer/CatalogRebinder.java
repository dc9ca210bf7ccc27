package io.lockstep.sql.analyzer;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.CatalogObject;
import io.lockstep.sql.catalog.FeatureVersion;
import io.lockstep.sql.catalog.Index;
import io.lockstep.sql.catalog.InvalidDefinition;
import io.lockstep.sql.catalog.RelationKind;
import io.lockstep.sql.catalog.Table;
import io.lockstep.sql.catalog.TableLock;
import io.lockstep.sql.catalog.UndoRecord;
import io.lockstep.sql.catalog.View;
import io.lockstep.sql.plan.Plan;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Binds the definitions of a stored catalog under the latest {@link FeatureVersion}. One that no longer binds becomes an
 * {@link InvalidDefinition}, so the result has every relation of the input.
 */
public final class CatalogRebinder {
    private final int storedVersion;

    /** The stored definitions with the new version, which the binders consult. */
    private final Catalog stored;

    private final Consumer<Plan> viewValidator;
    private final TimeZoneSearch timeZones = new TimeZoneSearch();
    private final Map<Integer, View> reboundViews = new HashMap<>();

    private CatalogRebinder(Catalog stored, Consumer<Plan> viewValidator) {
        this.storedVersion = stored.featureVersion();
        this.stored = stored.withFeatureVersion(FeatureVersion.LATEST);
        this.viewValidator = viewValidator;
    }

    /** Parses every definition, so it must not run on an event loop. {@code viewValidator} refuses unmaintainable plans. */
    public static Catalog rebindCatalog(Catalog stored, Consumer<Plan> viewValidator) {
        if (stored.featureVersion() >= FeatureVersion.LATEST) {
            return stored;
        }
        return rebindSubset(stored, stored, viewValidator)
                .withTableLocks(stored.tableLocks().stream()
                        .map(lock -> rebindUndo(stored, lock, viewValidator))
                        .toList());
    }

    /** Rebinds the definitions of {@code subset}, which may refer to other relations of {@code stored}. */
    private static Catalog rebindSubset(Catalog stored, Catalog subset, Consumer<Plan> viewValidator) {
        List<CatalogObject> definitions = ImmutableList.copyOf(Iterables.concat(subset.tables(), subset.views()));
        CatalogRebinder rebinder = new CatalogRebinder(stored.withDefinitions(definitions), viewValidator);
        return subset.withDefinitions(definitions.stream()
                        .map(rebinder::rebindRelation)
                        .filter(rebound -> !rebound.equals(subset.findRelation(rebound.id())))
                        .toList())
                .withFeatureVersion(FeatureVersion.LATEST);
    }

    static String describeFailure(String definition, Throwable cause) {
        return definition + " is invalid since an upgrade, and must be replaced or dropped: "
                + (cause instanceof SqlException refusal ? refusal.error().message() : cause.toString());
    }

    private static TableLock rebindUndo(Catalog stored, TableLock lock, Consumer<Plan> viewValidator) {
        UndoRecord undo = lock.undo();
        return undo == null
                ? lock
                : new TableLock(
                        lock.ownerId(),
                        lock.nodeId(),
                        lock.incarnation(),
                        lock.tableIds(),
                        new UndoRecord(undo.changedIds(), rebindSubset(stored, undo.originals(), viewValidator)),
                        lock.pinnedIds(),
                        lock.reservedNames(),
                        lock.cascadingTableIds(),
                        lock.commitPoint(),
                        lock.completeUndo());
    }

    private CatalogObject rebindRelation(CatalogObject relation) {
        return relation instanceof Table table
                ? new TableRebinder(stored, storedVersion, timeZones).rebindTable(table)
                : rebindView(relation.id());
    }

    private View rebindView(int viewId) {
        View rebound = reboundViews.get(viewId);
        if (rebound != null) {
            return rebound;
        }
        View view = stored.getView(viewId);
        try {
            rebound = new ViewRebinder(stored, view, this::rebindView, timeZones).bindText();
            if (!view.isPlain()) {
                viewValidator.accept(rebound.plan());
            }
            for (Index index : stored.getIndexes(viewId)) {
                KeyTypes.requireCanonical(
                        Lists.transform(index.getColumns(), rebound.plan().types()::get), "an index");
            }
        } catch (RuntimeException | StackOverflowError e) {
            // Also after a defect in a binder, which would otherwise keep the cluster from starting.
            String message = describeFailure(RelationKind.of(view) + " \"" + view.name() + "\"", e);
            rebound = view.withBindingError(message);
        }
        reboundViews.put(viewId, rebound);
        return rebound;
    }
}
