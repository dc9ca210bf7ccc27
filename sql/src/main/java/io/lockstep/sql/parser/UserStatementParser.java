package io.lockstep.sql.parser;

import io.lockstep.sql.SqlException;
import io.lockstep.sql.catalog.Privilege;
import io.lockstep.sql.plan.Command;
import io.lockstep.sql.syntax.DdlSyntax;
import io.lockstep.sql.syntax.Statement;
import java.util.Locale;

/** Parses the statements that manage users and their privilege. */
final class UserStatementParser {
    private static final String PRIVILEGE_HINT =
            "GRANT READ, WRITE or ADMIN TO a user sets the user's one privilege for the whole database.";

    private UserStatementParser() {}

    static Statement parse(TokenCursor tokens) {
        String verb = tokens.readToken().text();
        if (verb.equals("revoke")) {
            throw SqlException.unsupported("REVOKE").withHint(PRIVILEGE_HINT);
        }
        if (verb.equals("grant")) {
            return parseGrant(tokens);
        }
        boolean isRole = tokens.readToken().is("role");
        if (verb.equals("drop")) {
            boolean ifExists = tokens.accept("if", "exists");
            return new Statement.Definition("DROP ROLE", new DdlSyntax.DropUser(tokens.readName(), ifExists));
        }
        return parseDefinition(tokens, verb.equals("create"), isRole);
    }

    private static Statement parseDefinition(TokenCursor tokens, boolean isNew, boolean isRole) {
        String name = tokens.readName();
        String password = null;
        Privilege privilege = isNew ? Privilege.READ : null;
        boolean canLogIn = !isNew || !isRole;
        tokens.accept("with");
        while (!tokens.isAtEnd()) {
            if (tokens.accept("password") || tokens.accept("encrypted", "password")) {
                password = tokens.readString();
            } else if (tokens.accept("superuser")) {
                privilege = Privilege.ADMIN;
            } else if (tokens.accept("login")) {
                canLogIn = true;
            } else {
                throw tokens.createUnsupportedWordError("role option").withHint(PRIVILEGE_HINT);
            }
        }
        if (!canLogIn || (isNew && password == null)) {
            throw SqlException.unsupported("a role without LOGIN and PASSWORD");
        }
        return new Statement.Utility(
                isNew ? "CREATE ROLE" : "ALTER ROLE", new Command.DefineUser(name, isNew, password, privilege));
    }

    private static Statement parseGrant(TokenCursor tokens) {
        for (Privilege privilege : Privilege.values()) {
            if (tokens.accept(privilege.name().toLowerCase(Locale.ROOT), "to")) {
                return new Statement.Utility(
                        "GRANT ROLE", new Command.DefineUser(tokens.readName(), false, null, privilege));
            }
        }
        throw tokens.createUnsupportedWordError("GRANT").withHint(PRIVILEGE_HINT);
    }
}
