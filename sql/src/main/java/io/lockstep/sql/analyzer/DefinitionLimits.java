package io.lockstep.sql.analyzer;

import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.CatalogChange;
import io.lockstep.sql.catalog.CatalogObject;
import io.lockstep.sql.catalog.DefinitionSizes;
import io.lockstep.sql.catalog.DefinitionSizes.Size;
import io.lockstep.sql.catalog.RelationKind;
import io.lockstep.sql.catalog.View;
import java.util.List;

/**
 * Refuses a statement that makes a table or view too large for the controller's event loop, which plans it, and for the
 * nodes, which each keep several copies. Stored catalogs and backups are not checked, so that they always open.
 */
final class DefinitionLimits {
    private static final Size MAX_SIZE = new Size(100_000, 2 << 20);

    private DefinitionLimits() {}

    static void checkChange(Catalog catalog, CatalogChange change) {
        switch (change) {
            case CatalogChange.CreateTable create -> checkDefinition(catalog, create.table());
            case CatalogChange.AlterTable alter -> checkDefinition(catalog, alter.table());
            case CatalogChange.CreateView create -> checkDefinition(catalog, create.view());
            case CatalogChange.ReplaceView replace -> checkDefinition(catalog, replace.view());
            case CatalogChange.Batch batch -> batch.changes().forEach(part -> checkChange(catalog, part));
            default -> {}
        }
    }

    private static void checkDefinition(Catalog catalog, CatalogObject changed) {
        DefinitionSizes before = new DefinitionSizes(catalog);
        Size size = before.measureDefinition(changed);
        size.checkLimit(MAX_SIZE, before.measureRelation(changed.id()), describeDefinition(changed));
        DefinitionSizes after = before.withSize(changed.id(), size);
        for (View view : catalog.listDerivedViews(List.of(changed.id()))) {
            // A view that an earlier release accepted above the limit does not restrict its inputs.
            if (!before.measureRelation(view.id()).exceeds(MAX_SIZE)) {
                after.measureRelation(view.id()).checkLimit(MAX_SIZE, Size.EMPTY, describeDefinition(view));
            }
        }
    }

    private static String describeDefinition(CatalogObject relation) {
        return "the definition of " + RelationKind.of(relation) + " " + relation.name();
    }
}
