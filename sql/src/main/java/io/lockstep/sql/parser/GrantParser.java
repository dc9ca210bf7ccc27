package io.lockstep.sql.parser;

import io.lockstep.sql.catalog.Grant;
import io.lockstep.sql.catalog.Privilege;
import io.lockstep.sql.plan.Command;
import io.lockstep.sql.syntax.DdlSyntax;
import io.lockstep.sql.syntax.RelationName;
import io.lockstep.sql.syntax.Statement;
import java.util.List;
import java.util.Locale;

/** Parses GRANT and REVOKE. */
final class GrantParser {
    private GrantParser() {}

    static Statement parse(TokenCursor tokens) {
        boolean isRevoke = tokens.readToken().is("revoke");
        String tag = isRevoke ? "REVOKE" : "GRANT";
        String preposition = isRevoke ? "from" : "to";
        for (Privilege privilege : List.of(Privilege.READ, Privilege.WRITE, Privilege.ADMIN)) {
            if (tokens.accept(privilege.name().toLowerCase(Locale.ROOT), preposition)) {
                return isRevoke
                        ? new Statement.Definition(
                                "REVOKE ROLE", new DdlSyntax.RevokePrivilege(privilege, tokens.readName()))
                        : new Statement.Utility(
                                "GRANT ROLE", new Command.DefineUser(tokens.readName(), false, null, privilege));
            }
        }
        if (!isRevoke && (tokens.isAt("usage", "on", "schema") || tokens.isAt("connect", "on", "database"))) {
            return new Statement.Definition(tag, parseUsage(tokens));
        }
        List<Grant.Operation> operations = tokens.accept("all", "privileges") || tokens.accept("all")
                ? List.of()
                : tokens.readList(_ -> parseOperation(tokens, tag));
        tokens.expect("on");
        List.of("schema", "database", "function", "type").forEach(kind -> {
            if (tokens.isAt(kind)
                    && !tokens.peek(1).is(preposition)
                    && tokens.peek(1).isName()) {
                throw tokens.createUnsupportedWordError(tag + " ... ON");
            }
        });
        boolean isOnSequences =
                tokens.isAt("all", "sequences") || (!tokens.peek(1).is(preposition) && tokens.accept("sequence"));
        boolean isOnSchemas =
                tokens.accept("all", "tables", "in", "schema") || tokens.accept("all", "sequences", "in", "schema");
        tokens.accept("table");
        List<RelationName> relations = isOnSchemas ? List.of() : tokens.readList(TokenCursor::readRelationName);
        List<String> schemas = isOnSchemas ? tokens.readList(TokenCursor::readName) : List.of();
        tokens.expect(preposition);
        List<String> userNames = tokens.readList(grantee -> {
            grantee.rejectUnsupported("public");
            return grantee.readName();
        });
        tokens.rejectUnsupported("with", "grant", "option");
        // No grant depends on another, so these mean the same.
        var _ = isRevoke && tokens.acceptAny("cascade", "restrict");
        return new Statement.Definition(
                tag, new DdlSyntax.ChangeGrants(isRevoke, operations, isOnSequences, relations, schemas, userNames));
    }

    private static DdlSyntax parseUsage(TokenCursor tokens) {
        List<String> schemas =
                tokens.accept("usage", "on", "schema") ? tokens.readList(TokenCursor::readName) : List.of();
        if (tokens.accept("connect", "on", "database")) {
            tokens.readDatabaseName();
        }
        tokens.expect("to");
        return new DdlSyntax.GrantUsage(schemas, tokens.readList(TokenCursor::readName));
    }

    private static Grant.Operation parseOperation(TokenCursor tokens, String tag) {
        for (Grant.Operation operation : Grant.Operation.values()) {
            if (tokens.accept(operation.name().toLowerCase(Locale.ROOT))) {
                if (tokens.isAt("(")) {
                    throw tokens.createUnsupportedError("a privilege on a column")
                            .withHint("Grant SELECT on a view of those columns.");
                }
                return operation;
            }
        }
        throw tokens.createUnsupportedWordError(tag)
                .withHint(
                        "A relation takes SELECT, INSERT, UPDATE, DELETE or USAGE, and the whole database READ, WRITE or ADMIN.");
    }
}
