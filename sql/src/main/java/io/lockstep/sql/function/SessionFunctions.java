package io.lockstep.sql.function;

import com.google.common.base.Splitter;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.type.TypeKind;

/**
 * Declares the functions that need the session or the catalog. {@link EvaluationContext#callSessionFunction} implements
 * them by name, together with the casts {@code regclassin(text)}, {@code regclassout(oid)} and those of the other
 * {@code reg*} types.
 */
final class SessionFunctions {
    private static final String READ_ONLY = """
            version(): text
            current_database current_catalog current_schema current_user current_role session_user user(): name
            current_schemas(bool): name[]
            current_setting(text): text
            current_setting(text, bool): text
            pg_backend_pid(): int4
            pg_is_in_recovery(): bool
            pg_postmaster_start_time(): timestamptz
            pg_get_userbyid(oid): name
            pg_encoding_to_char(int4): name
            pg_table_is_visible pg_type_is_visible pg_function_is_visible pg_collation_is_visible pg_is_other_temp_schema(oid): bool
            pg_my_temp_schema(): oid
            pg_relation_is_publishable(regclass): bool
            oidvectortypes(oidvector): text
            pg_size_pretty(int8): text
            acldefault(char, oid): text[]
            pg_get_expr(text, oid): text
            pg_get_expr(text, oid, bool): text
            pg_get_indexdef pg_get_constraintdef pg_get_viewdef pg_get_triggerdef pg_get_ruledef(oid): text
            pg_get_constraintdef pg_get_viewdef pg_get_triggerdef pg_get_ruledef(oid, bool): text
            pg_get_indexdef(oid, int4, bool): text
            pg_get_statisticsobjdef_columns pg_get_partkeydef pg_tablespace_location obj_description(oid): text
            pg_get_function_result pg_get_function_arguments pg_get_function_identity_arguments(oid): text
            pg_get_serial_sequence(text, text): text
            obj_description shobj_description(oid, name): text
            col_description(oid, int4): text
            to_regclass(text): regclass
            to_regtype(text): regtype
            has_table_privilege has_sequence_privilege has_schema_privilege has_database_privilege(text, text): bool
            has_table_privilege has_sequence_privilege has_schema_privilege has_database_privilege(oid, text): bool
            has_table_privilege has_sequence_privilege has_schema_privilege has_database_privilege(name, text, text): bool
            """;

    private static final String WITH_SIDE_EFFECTS = """
            nextval currval pg_sequence_last_value(regclass): int8
            lastval(): int8
            clock_timestamp(): timestamptz
            setval(regclass, int8): int8
            setval(regclass, int8, bool): int8
            pg_advisory_lock pg_advisory_xact_lock(int8): void
            pg_advisory_lock pg_advisory_xact_lock(int4, int4): void
            pg_try_advisory_lock pg_try_advisory_xact_lock pg_advisory_unlock(int8): bool
            pg_try_advisory_lock pg_try_advisory_xact_lock pg_advisory_unlock(int4, int4): bool
            pg_advisory_unlock_all(): void
            pg_sleep(float8): void
            pg_cancel_backend pg_terminate_backend(int4): bool
            pg_blocking_pids(int4): int4[]
            pg_relation_size pg_table_size pg_indexes_size pg_total_relation_size(regclass): int8
            pg_stat_statements_reset(): void
            lockstep.verify(regclass): jsonb
            lockstep.wait_for_lsn(text): void
            """;

    private SessionFunctions() {}

    static void define(FunctionDefinitions functions) {
        READ_ONLY.lines().forEach(line -> defineAliases(functions, line, Volatility.SESSION));
        WITH_SIDE_EFFECTS.lines().forEach(line -> defineAliases(functions, line, Volatility.SESSION_VOLATILE));
        for (TypeKind kind : TypeKind.values()) {
            if (kind.arrayOid() != 0) {
                defineAliases(functions, "lockstep.shard_of(" + kind.catalogName() + "): int4", Volatility.SESSION);
            }
        }
        // Volatile, so that it fails only when a row uses the definition.
        functions.addStrict("lockstep.raise_invalid_definition(text): text", Volatility.VOLATILE, (arguments, _) -> {
            throw new SqlException(SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, (String) arguments[0]);
        });
        functions.addStrict("lockstep.require_unchanged(bool): bool", Volatility.VOLATILE, (arguments, _) -> {
            if (!(Boolean) arguments[0]) {
                throw new SqlException(
                        SqlState.SERIALIZATION_FAILURE, "could not serialize access due to concurrent update");
            }
            return true;
        });
        functions.addUnary("lockstep.require_single_row(int4): bool", (Long rowCount) -> {
            if (rowCount > 1) {
                throw SqlException.createSecondSubqueryRowError();
            }
            return true;
        });
        functions.addNonStrict("format_type(oid, int4): text", Volatility.SESSION, createDelegate("format_type"));
        functions.addNonStrict(
                "set_config(text, text, bool): text", Volatility.SESSION_VOLATILE, createDelegate("set_config"));
    }

    private static void defineAliases(FunctionDefinitions functions, String declaration, Volatility volatility) {
        int open = declaration.indexOf('(');
        for (String name : Splitter.on(' ').split(declaration.substring(0, open))) {
            functions.addStrict(name + declaration.substring(open), volatility, createDelegate(name));
        }
    }

    private static ScalarFunction.General createDelegate(String name) {
        return (arguments, context) -> context.callSessionFunction(name, arguments);
    }
}
