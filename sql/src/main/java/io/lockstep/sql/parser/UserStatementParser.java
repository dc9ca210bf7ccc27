package io.lockstep.sql.parser;

import io.lockstep.sql.SqlException;
import io.lockstep.sql.catalog.CatalogChange;
import io.lockstep.sql.catalog.Privilege;
import io.lockstep.sql.plan.Command;
import io.lockstep.sql.syntax.DdlSyntax;
import io.lockstep.sql.syntax.Statement;

/** Parses the statements that create, alter and drop users. */
final class UserStatementParser {
    private static final String PRIVILEGE_HINT =
            "GRANT READ, WRITE or ADMIN TO a user sets the user's one privilege for the whole database.";

    private UserStatementParser() {}

    static Statement parse(TokenCursor tokens) {
        String verb = tokens.readToken().text();

        boolean isRole = tokens.readToken().is("role");
        if (verb.equals("drop")) {
            boolean ifExists = tokens.accept("if", "exists");
            return new Statement.Definition("DROP ROLE", new DdlSyntax.DropUser(tokens.readName(), ifExists));
        }
        return parseDefinition(tokens, verb.equals("create"), isRole);
    }

    private static Statement parseDefinition(TokenCursor tokens, boolean isNew, boolean isRole) {
        String name = tokens.readName();
        if (!isNew && tokens.accept("in", "database")) {
            tokens.readDatabaseName();
        }
        if (!isNew && (tokens.isAt("set") || tokens.isAt("reset"))) {
            return new Statement.Utility(
                    "ALTER ROLE",
                    SessionStatementParser.parseDefault(
                            tokens, (parameter, value) -> new CatalogChange.SetUserDefault(name, parameter, value)));
        }
        String password = null;
        Privilege privilege = isNew ? Privilege.NONE : null;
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
}
