package io.lockstep.sql.syntax;

import io.lockstep.sql.plan.Command;
import io.lockstep.sql.plan.CopyOptions;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A parsed statement. It is immutable and independent of any catalog. */
public sealed interface Statement {
    /** Returns the command tag without row counts. */
    String tag();

    /** A statement that is bound as soon as it is parsed. */
    record Utility(String tag, Command command) implements Statement {}

    /** A statement that changes the catalog. */
    record Definition(String tag, DdlSyntax ddl) implements Statement {}

    record Select(QuerySyntax query) implements Statement {
        @Override
        public String tag() {
            return "SELECT";
        }
    }

    /** The table that a statement writes, its name within the statement, and the RETURNING list. */
    record Target(RelationName table, String alias, List<SelectItem> returning) {}

    record Assignment(String column, Term value) {}

    /** ON CONFLICT; DO NOTHING has no assignments. */
    record OnConflict(
            List<Term> keys,
            @Nullable Term predicate,
            @Nullable String constraint,
            List<Assignment> assignments,
            @Nullable Term where) {}

    /** DEFAULT VALUES is a {@code source} of one empty row. */
    record Insert(
            List<QuerySyntax.NamedQuery> commonTables,
            Target target,
            List<String> columns,
            boolean overridesSystemValue,
            QuerySyntax source,
            @Nullable OnConflict onConflict)
            implements Statement {
        @Override
        public String tag() {
            return "INSERT";
        }
    }

    record Update(
            List<QuerySyntax.NamedQuery> commonTables,
            Target target,
            List<Assignment> assignments,
            @Nullable FromItem from,
            @Nullable Term where)
            implements Statement {
        @Override
        public String tag() {
            return "UPDATE";
        }
    }

    record Delete(
            List<QuerySyntax.NamedQuery> commonTables,
            Target target,
            @Nullable FromItem using,
            @Nullable Term where) implements Statement {
        @Override
        public String tag() {
            return "DELETE";
        }
    }

    record CopyFrom(RelationName table, List<String> columns, CopyOptions options) implements Statement {
        @Override
        public String tag() {
            return "COPY";
        }
    }

    record CopyTo(QuerySyntax query, CopyOptions options) implements Statement {
        @Override
        public String tag() {
            return "COPY";
        }
    }

    record Export(int storageId, int firstShardId, int lastShardId, String snapshot, CopyOptions options)
            implements Statement {
        @Override
        public String tag() {
            return "COPY";
        }
    }

    record Subscribe(List<RelationName> relations, @Nullable Long afterCut, CopyOptions options) implements Statement {
        @Override
        public String tag() {
            return "COPY";
        }
    }

    /** LOCK TABLE in ACCESS SHARE mode. */
    record Lock(List<RelationName> names) implements Statement {
        @Override
        public String tag() {
            return "LOCK TABLE";
        }
    }

    record Explain(Statement statement, boolean executes) implements Statement {
        @Override
        public String tag() {
            return "EXPLAIN";
        }
    }

    record DeclareCursor(String name, boolean isHoldable, Select query) implements Statement {
        @Override
        public String tag() {
            return "DECLARE CURSOR";
        }
    }

    record Execute(String name, List<Term> arguments) implements Statement {
        @Override
        public String tag() {
            return "EXECUTE";
        }
    }
}
