package io.lockstep.sql.catalog;

import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;

/**
 * A login.
 *
 * @param scramVerifier has PostgreSQL's {@code SCRAM-SHA-256$...} format
 * @param grants sorted; they may name relations that have been dropped
 * @param settings the defaults of the user's sessions, by parameter name
 */
public record User(
        int id,
        String name,
        String scramVerifier,
        Privilege privilege,
        List<Grant> grants,
        Map<String, String> settings)
        implements CatalogObject {
    public User {
        // Absent from the users that earlier releases stored.
        grants = Objects.requireNonNullElse(grants, List.of());
        settings = Objects.requireNonNullElse(settings, Map.of());
    }

    public boolean isAllowed(Grant grant) {
        return privilege.includes(grant.operation().getIncludingPrivilege()) || hasGrant(grant);
    }

    public boolean hasGrant(Grant grant) {
        return Collections.binarySearch(grants, grant) >= 0;
    }

    /** Returns whether the user may write to any relation. */
    public boolean isWriter() {
        return privilege.includes(Privilege.WRITE)
                || grants.stream().anyMatch(grant -> grant.operation() != Grant.Operation.SELECT);
    }

    User withGrants(Collection<Grant> newGrants) {
        return new User(id, name, scramVerifier, privilege, List.copyOf(new TreeSet<>(newGrants)), settings);
    }

    User withSettings(Map<String, String> newSettings) {
        return new User(id, name, scramVerifier, privilege, grants, newSettings);
    }

    /** Omits the verifier, so that logging a catalog reveals no secret. */
    @Override
    public String toString() {
        return "User[" + name + ", " + privilege + "]";
    }
}
