package io.lockstep.gateway.feed;

import static java.util.Objects.requireNonNull;

import io.lockstep.runtime.codec.Codec;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.Table;
import io.lockstep.sql.catalog.View;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.plan.Plans;
import io.lockstep.sql.plan.ResultColumn;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What determines the rows of a relation apart from ordinary writes. TRUNCATE and changes of a definition alter it
 * without producing row changes, so a feed cannot continue across them. A feed resumes by name, so a rename ends it too.
 */
record RelationVersion(String name, List<ResultColumn> columns, Plan plan) {
    static @Nullable RelationVersion find(Catalog catalog, int relationId) {
        Plan plan = switch (catalog.findRelation(relationId)) {
            case Table table -> new Plan.TableScan(table, table.getVisibleColumns());
            case View view -> Plans.inlineViews(Plans.scanView(view), catalog);
            case null, default -> null;
        };
        return plan == null
                ? null
                : new RelationVersion(
                        requireNonNull(catalog.findRelation(relationId)).name(),
                        catalog.getColumns(relationId),
                        reduceTablesToStorageIds(plan));
    }

    /** Compares encodings, because a plan may hold byte arrays. */
    boolean matches(@Nullable RelationVersion other) {
        Codec<Plan> codec = Codec.of(Plan.class);
        return other != null
                && name.equals(other.name)
                && columns.equals(other.columns)
                && Arrays.equals(codec.encode(plan), codec.encode(other.plan));
    }

    private static Plan reduceTablesToStorageIds(Plan plan) {
        return plan instanceof Plan.TableScan scan
                ? new Plan.TableScan(Table.of(scan.table().storageId(), "", List.of(), List.of()), scan.columns())
                : Plans.mapInputs(plan, RelationVersion::reduceTablesToStorageIds);
    }
}
