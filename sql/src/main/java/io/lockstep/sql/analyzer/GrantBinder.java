package io.lockstep.sql.analyzer;

import io.lockstep.sql.Identifiers;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.CatalogChange;
import io.lockstep.sql.catalog.CatalogObject;
import io.lockstep.sql.catalog.Declaration;
import io.lockstep.sql.catalog.Grant;
import io.lockstep.sql.catalog.Index;
import io.lockstep.sql.catalog.Privilege;
import io.lockstep.sql.catalog.RelationKind;
import io.lockstep.sql.catalog.Sequence;
import io.lockstep.sql.catalog.User;
import io.lockstep.sql.plan.Command;
import io.lockstep.sql.syntax.DdlSyntax;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/** Binds GRANT and REVOKE. */
final class GrantBinder {
    private final Catalog catalog;
    private final RelationResolver relations;

    GrantBinder(Analysis analysis) {
        catalog = analysis.getCatalog();
        relations = analysis.getRelations();
    }

    CatalogChange bindGrants(DdlSyntax.ChangeGrants syntax) {
        List<Grant> grants = new ArrayList<>();
        for (CatalogObject relation : listRelations(syntax)) {
            List<Grant.Operation> applicable = Grant.Operation.listApplicable(relation);
            for (Grant.Operation operation : syntax.operations().isEmpty() ? applicable : syntax.operations()) {
                if (!applicable.contains(operation)) {
                    throw new SqlException(
                            SqlState.INVALID_GRANT_OPERATION,
                            "invalid privilege type " + operation + " for " + RelationKind.of(relation) + " "
                                    + relation.name());
                }
                grants.add(new Grant(relation.id(), operation));
            }
        }
        for (String name : syntax.userNames()) {
            User user = catalog.getUser(name);
            if (syntax.isRevoke()
                    && grants.stream()
                            .anyMatch(grant ->
                                    user.privilege().includes(grant.operation().getIncludingPrivilege()))) {
                throw new SqlException(
                                SqlState.INVALID_GRANT_OPERATION,
                                "REVOKE would have no effect, because user \"%s\" has the %s privilege for the whole database"
                                        .formatted(name, user.privilege()))
                        .withHint("Run REVOKE %s FROM %s, and grant the relations that the user needs."
                                .formatted(user.privilege(), Identifiers.quote(name)));
            }
        }
        return new CatalogChange.ChangeGrants(syntax.userNames(), grants, syntax.isRevoke());
    }

    Command bindUsage(DdlSyntax.GrantUsage usage) {
        usage.schemas().forEach(relations.getNamespace()::checkSchema);
        usage.userNames().stream().filter(name -> !name.equals("public")).forEach(catalog::getUser);
        return new Command.Ddl(null, List.of(), List.of());
    }

    CatalogChange bindRevoke(DdlSyntax.RevokePrivilege revoke) {
        User user = catalog.getUser(revoke.userName());
        if (user.privilege() != revoke.privilege()) {
            throw new SqlException(
                    SqlState.INVALID_GRANT_OPERATION,
                    "user \"%s\" has the privilege %s, not %s"
                            .formatted(user.name(), user.privilege(), revoke.privilege()));
        }
        return new CatalogChange.AlterUser(user.name(), null, Privilege.NONE);
    }

    private List<CatalogObject> listRelations(DdlSyntax.ChangeGrants syntax) {
        RelationKind[] kinds = Arrays.stream(RelationKind.values())
                .filter(kind -> syntax.isOnSequences() ? kind == RelationKind.SEQUENCE : kind != RelationKind.INDEX)
                .toArray(RelationKind[]::new);
        return Stream.concat(
                        syntax.relations().stream().map(name -> relations.getRelation(name, kinds)),
                        syntax.schemas().stream()
                                .flatMap(schema -> relations.getNamespace().listMembers(schema).stream())
                                .filter(relation -> !(relation instanceof Index)
                                        && !(relation instanceof Declaration)
                                        && (relation instanceof Sequence) == syntax.isOnSequences()))
                .toList();
    }
}
