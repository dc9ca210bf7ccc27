package io.lockstep.gateway.schema;

import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.CatalogChange;
import io.lockstep.sql.catalog.User;
import java.util.ArrayList;
import java.util.List;

/** A transaction's changes of users. No rollback restores users, so they stay private until the transaction commits. */
final class UserChanges {
    private record Step(CatalogChange change, List<User> previousUsers, List<User> users) {}

    private final List<Step> steps = new ArrayList<>(0);

    static boolean isUserChange(CatalogChange change) {
        return change instanceof CatalogChange.UserChange;
    }

    /** Adds {@code change}, which was bound against {@code catalog}. */
    void add(Catalog catalog, CatalogChange change) {
        steps.add(new Step(change, catalog.users(), catalog.apply(change).users()));
    }

    /** Returns {@code catalog} with the users that the transaction sees. */
    Catalog applyTo(Catalog catalog) {
        return steps.isEmpty() ? catalog : catalog.withUsers(steps.getLast().users);
    }

    /** Returns {@code catalog} with the users that the transaction saw before its changes. */
    Catalog restoreBaseUsers(Catalog catalog) {
        return steps.isEmpty() ? catalog : catalog.withUsers(steps.getFirst().previousUsers);
    }

    List<CatalogChange> listChanges() {
        return steps.stream().map(Step::change).toList();
    }

    boolean changesOnlyPasswordOf(String userName) {
        return steps.stream()
                .allMatch(step -> step.change instanceof CatalogChange.AlterUser alter
                        && alter.name().equals(userName)
                        && alter.privilege() == null);
    }

    boolean isEmpty() {
        return steps.isEmpty();
    }

    int size() {
        return steps.size();
    }

    void rollBackTo(int stepCount) {
        steps.subList(stepCount, steps.size()).clear();
    }

    void clear() {
        steps.clear();
    }
}
