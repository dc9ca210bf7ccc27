package io.lockstep.gateway.query;

import com.google.common.base.Enums;
import com.google.common.base.Splitter;
import io.lockstep.gateway.schema.CommittedCatalog;
import io.lockstep.gateway.session.Session;
import io.lockstep.gateway.settings.Setting;
import io.lockstep.runtime.work.WorkMeter;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.Grant;
import io.lockstep.sql.catalog.Privilege;
import io.lockstep.sql.catalog.User;
import io.lockstep.sql.system.SystemCatalog;
import io.lockstep.sql.type.DateTimes;
import io.lockstep.storage.KeyCodec;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The functions that only read the session or the catalog. */
public final class InformationFunctions {
    private InformationFunctions() {}

    /** Calls a function. It may run in a computation, so the work on large arguments does not happen on the loop. */
    public static @Nullable Object call(Session session, String name, Object[] arguments) {
        return switch (name) {
            case "lockstep.shard_of" -> (long) session.lane().shards().shardOf(KeyCodec.encodeValue(arguments[0]));
            case "has_table_privilege", "has_sequence_privilege", "has_schema_privilege", "has_database_privilege" ->
                hasPrivilege(session, name, arguments);
            default ->
                SystemCatalog.hasFunction(name)
                        ? getCatalog(session)
                                .callFunction(WorkMeter.callOnLoop(session::getSearchPath), name, arguments)
                        : WorkMeter.callOnLoop(() -> readSession(session, name, arguments));
        };
    }

    private static CommittedCatalog getCatalog(Session session) {
        return WorkMeter.callOnLoop(session.schema().committedSchema()::getCatalog);
    }

    private static @Nullable Object readSession(Session session, String name, Object[] arguments) {
        return switch (name) {
            case "version" -> "PostgreSQL " + session.settings().get(Setting.SERVER_VERSION) + " (Lockstep)";
            case "current_database", "current_catalog" -> Session.DATABASE_NAME;

            case "current_user", "current_role", "session_user", "user" -> session.user();
            case "current_setting" ->
                arguments.length > 1 && (boolean) arguments[1]
                        ? session.parameters().find((String) arguments[0])
                        : session.parameters().get((String) arguments[0]);
            case "pg_backend_pid" -> (long) session.processId();
            case "clock_timestamp" ->
                DateTimes.fromUnixMicros(session.lane().loop().wallClockMicros());
            case "pg_is_in_recovery" -> false;
            case "pg_postmaster_start_time" ->
                DateTimes.fromUnixMicros(session.lane().resources().startTimeMicros());
            default -> throw SqlException.unsupported("function " + name);
        };
    }

    /** {@code arguments} are an optional user, an object, and a list of alternative privileges. */
    private static boolean hasPrivilege(Session session, String function, Object[] arguments) {
        CommittedCatalog committed = getCatalog(session);
        User user = arguments.length == 3
                ? committed.catalog().getUser((String) arguments[0])
                : committed.catalog().findUser(session.user());
        Object object = arguments[arguments.length - 2];
        boolean isRelation = function.equals("has_table_privilege") || function.equals("has_sequence_privilege");
        Long relationId = isRelation
                ? (Long)
                        (object instanceof String name
                                ? committed.callFunction(
                                        WorkMeter.callOnLoop(session::getSearchPath), "regclassin", new Object[] {name})
                                : object)
                : null;
        return user == null
                || Splitter.on(',')
                        .trimResults()
                        .splitToStream((String) arguments[arguments.length - 1])
                        .anyMatch(name -> hasPrivilege(user, relationId, name.toUpperCase(Locale.ROOT)));
    }

    private static boolean hasPrivilege(User user, @Nullable Long relationId, String name) {
        Grant.Operation operation =
                Enums.getIfPresent(Grant.Operation.class, name).orNull();
        if (relationId != null && operation != null) {
            return user.isAllowed(new Grant(relationId.intValue(), operation))
                    || (relationId < Catalog.FIRST_ID && operation == Grant.Operation.SELECT);
        }
        return name.equals("USAGE") || name.equals("CONNECT") || user.privilege() == Privilege.ADMIN;
    }
}
