package io.lockstep.sql.catalog;

import java.util.List;
import java.util.Objects;
import java.util.Set;

/**
 * The difference between two catalog versions. Its size is that of the change.
 *
 * @param changed the new version, with only the relations that were created or altered
 * @param keepsUsers whether the users are unchanged, and therefore missing from {@code changed}
 */
public record CatalogDelta(Catalog.Contents changed, List<Integer> removedIds, boolean keepsUsers) {
    /** Returns the difference between catalogs whose relations other than {@code changedIds} are equal. */
    public static CatalogDelta computeDifference(Catalog before, Catalog after, Set<Integer> changedIds) {
        boolean keepsUsers = after.users().equals(before.users());
        return new CatalogDelta(
                after.retainRelations(changedIds)
                        .withUsers(keepsUsers ? List.of() : after.users())
                        .toEncodedForm(),
                changedIds.stream()
                        .filter(id -> after.findDefinition(id) == null)
                        .toList(),
                keepsUsers);
    }

    public Catalog applyTo(Catalog base) {
        return base.update(
                        changed.version(),
                        changed.nextId(),
                        changed.listDefinitions(),
                        removedIds,
                        keepsUsers ? base.users() : changed.users(),
                        changed.tableLocks())
                .withFeatureVersion(changed.featureVersion())
                .withSkippedIds(Objects.requireNonNullElse(changed.skippedIds(), List.of()));
    }
}
