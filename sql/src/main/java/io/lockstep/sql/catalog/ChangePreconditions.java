package io.lockstep.sql.catalog;

import com.google.common.collect.Maps;
import com.google.common.hash.Hashing;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * What must still hold in the controller's catalog for a {@link CatalogChange} to mean what its session intended. That session
 * may have bound it long ago, or on a node that lags.
 *
 * @param relationNames by id, the names under which the change has found the relations that it alters or starts to use
 * @param lockOwnerId a transaction whose compensation lock the controller must not have released
 * @param author null if the change needs no privilege
 * @param droppedViewHashes by id, the hashes of the queries of dropped views. A replaced view may no longer be part of a CASCADE
 */
public record ChangePreconditions(
        Map<Integer, String> relationNames,
        @Nullable UUID lockOwnerId,
        @Nullable Author author,
        Map<Integer, Long> droppedViewHashes) {
    public static final ChangePreconditions NONE = requireLock(null);

    private static final String STALE_BINDING_DETAIL = "The statement was bound to its earlier definition.";

    public ChangePreconditions {
        // Absent from the requests of earlier releases.
        droppedViewHashes = Objects.requireNonNullElse(droppedViewHashes, Map.of());
    }

    public ChangePreconditions(
            Map<Integer, String> relationNames, @Nullable UUID lockOwnerId, @Nullable Author author) {
        this(relationNames, lockOwnerId, author, Map.of());
    }

    /** The user who makes a change. */
    public record Author(int userId, String name, Privilege requiredPrivilege) {
        public void checkPrivilege(Catalog catalog) {
            User user = catalog.findUser(name);
            if (user == null || user.id() != userId || !user.privilege().includes(requiredPrivilege)) {
                throw new SqlException(
                        SqlState.INSUFFICIENT_PRIVILEGE,
                        "permission denied: user \"" + name + "\" no longer has the privilege for this schema change");
            }
        }
    }

    public static ChangePreconditions requireLock(@Nullable UUID lockOwnerId) {
        return new ChangePreconditions(Map.of(), lockOwnerId, null);
    }

    /** Returns the preconditions of the change from {@code before} to {@code after}. */
    public static ChangePreconditions create(Catalog before, Catalog after, @Nullable Author author) {
        Map<Integer, Long> hashes = new TreeMap<>();
        for (int id : after.listChangedIds(before)) {
            View view = before.findView(id);
            if (view != null && after.findView(id) == null) {
                hashes.put(id, hashQuery(view));
            }
        }
        return new ChangePreconditions(collectRelationNames(before, after), null, author, hashes);
    }

    private static long hashQuery(View view) {
        return Hashing.farmHashFingerprint64().hashUnencodedChars(view.sql()).asLong();
    }

    private static Map<Integer, String> collectRelationNames(Catalog before, Catalog after) {
        Set<Integer> ids = new TreeSet<>(after.listChangedIds(before));
        for (CatalogObject changed : after.listDefinitions(ids)) {
            List<Integer> previousIds = Relations.listReferencedIds(before.findDefinition(changed.id()));
            Relations.listReferencedIds(changed).stream()
                    .filter(id -> !previousIds.contains(id))
                    .forEach(ids::add);
        }
        Map<Integer, String> names = new TreeMap<>();
        before.listDefinitions(ids).forEach(relation -> names.put(relation.id(), relation.name()));
        return names;
    }

    /** Returns the error for a change that was bound before another session altered {@code relation}. */
    public static SqlException createStaleBindingError(CatalogObject relation) {
        return new SqlException(
                        SqlState.SERIALIZATION_FAILURE,
                        RelationKind.of(relation) + " \"" + relation.name() + "\" was altered concurrently")
                .withDetail(STALE_BINDING_DETAIL);
    }

    /** Returns whether {@code failure} is an error of {@link #createStaleBindingError}, after which binding again can help. */
    public static boolean isStaleBinding(Throwable failure) {
        return failure instanceof SqlException e
                && e.sqlState().equals(SqlState.SERIALIZATION_FAILURE)
                && STALE_BINDING_DETAIL.equals(e.error().detail());
    }

    /** Throws unless the preconditions hold in {@code catalog}. The change itself fails on a relation that was dropped. */
    public void checkCatalog(Catalog catalog) {
        if (author != null) {
            author.checkPrivilege(catalog);
        }
        if (lockOwnerId != null
                && catalog.tableLocks().stream()
                        .noneMatch(lock -> lock.undo() == null && lock.ownerId().equals(lockOwnerId))) {
            throw new SqlException(
                    SqlState.SERIALIZATION_FAILURE,
                    "the transaction has lost its table locks, because this node was unreachable");
        }
        for (CatalogObject relation : catalog.listDefinitions(new TreeSet<>(relationNames.keySet()))) {
            Long hash = droppedViewHashes.get(relation.id());
            if (!relation.name().equals(relationNames.get(relation.id()))
                    || (hash != null && relation instanceof View view && hash != hashQuery(view))) {
                throw createStaleBindingError(relation);
            }
        }
    }

    /** Returns these preconditions with only the names of the relations {@code ids}. */
    public ChangePreconditions retainRelations(Set<Integer> ids) {
        return new ChangePreconditions(
                new TreeMap<>(Maps.filterKeys(relationNames, ids::contains)), lockOwnerId, author, droppedViewHashes);
    }
}
