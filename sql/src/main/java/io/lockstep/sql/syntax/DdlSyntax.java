package io.lockstep.sql.syntax;

import io.lockstep.sql.catalog.Grant;
import io.lockstep.sql.catalog.Privilege;
import io.lockstep.sql.catalog.RelationKind;
import io.lockstep.sql.type.SqlType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A statement that changes the catalog or rebuilds a view. */
public sealed interface DdlSyntax {
    record CreateTable(RelationName name, boolean ifNotExists, List<TableAction> actions) implements DdlSyntax {}

    record AlterTable(RelationName name, boolean ifExists, List<TableAction> actions) implements DdlSyntax {}

    record CreateView(
            RelationName name,
            boolean ifNotExists,
            boolean orReplace,
            List<String> columnNames,
            boolean isFlat,
            boolean isPlain,
            QuerySyntax query,
            String sql)
            implements DdlSyntax {}

    record CreateIndex(
            @Nullable String name,
            boolean ifNotExists,
            boolean isUnique,
            RelationName relation,
            List<SortItem> keys,
            @Nullable Term predicate)
            implements DdlSyntax {}

    record CreateSequence(RelationName name, boolean ifNotExists, SequenceOptions options) implements DdlSyntax {}

    record Rename(RelationKind kind, RelationName name, boolean ifExists, String newName) implements DdlSyntax {}

    record Drop(RelationKind kind, List<RelationName> names, boolean ifExists, boolean isCascade)
            implements DdlSyntax {}

    /** The options that ALTER SEQUENCE changes are not null. An empty {@code ownerColumn} is OWNED BY NONE. */
    record AlterSequence(
            RelationName name,
            boolean ifExists,
            @Nullable SqlType type,
            @Nullable Long cacheSize,
            @Nullable List<String> ownerColumn)
            implements DdlSyntax {}

    /** A statement on a schema, an enum or a comment. */
    sealed interface OnDeclaration extends DdlSyntax {}

    /** A null {@code owner} is the current user. */
    record CreateSchema(
            String name, boolean ifNotExists, @Nullable String owner) implements OnDeclaration {}

    record CreateEnum(RelationName name, boolean ifNotExists, List<String> labels) implements OnDeclaration {}

    record AddEnumLabel(
            RelationName name,
            boolean ifNotExists,
            String label,
            @Nullable String neighbor,
            boolean isBefore) implements OnDeclaration {}

    /** DROP SCHEMA or DROP TYPE. */
    record DropDeclarations(List<ObjectName> names, boolean ifExists, boolean isCascade) implements OnDeclaration {}

    record SetComment(ObjectName object, @Nullable String column, String text) implements OnDeclaration {}

    /** OWNER TO. A null {@code owner} is the current user. */
    record SetOwner(
            ObjectName object, boolean ifExists, @Nullable String owner) implements OnDeclaration {}

    /** CREATE EXTENSION, or a comment on one. */
    record RequireExtension(String name) implements OnDeclaration {}

    record Truncate(List<RelationName> names, boolean restartsIdentity, boolean isCascade) implements DdlSyntax {}

    record RefreshView(RelationName name) implements DdlSyntax {}

    record DropUser(String name, boolean ifExists) implements DdlSyntax {}

    /**
     * GRANT or REVOKE on relations.
     *
     * @param operations empty for ALL PRIVILEGES
     * @param schemas those of ALL TABLES IN SCHEMA, or of ALL SEQUENCES IN SCHEMA if {@code isOnSequences}
     */
    record ChangeGrants(
            boolean isRevoke,
            List<Grant.Operation> operations,
            boolean isOnSequences,
            List<RelationName> relations,
            List<String> schemas,
            List<String> userNames)
            implements DdlSyntax {}

    /** GRANT of what every user has: USAGE on {@code schemas}, or CONNECT on the database. */
    record GrantUsage(List<String> schemas, List<String> userNames) implements DdlSyntax {}

    record RevokePrivilege(Privilege privilege, String userName) implements DdlSyntax {}
}
