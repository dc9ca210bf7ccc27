package io.lockstep.gateway.settings;

import com.google.common.collect.ImmutableList;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import org.jspecify.annotations.Nullable;

/** The configuration parameters that a session stores. Each normalizer returns null for an invalid value. */
public enum Setting {
    ATOMICITY("lockstep.atomicity", "transaction", SettingValues.oneOf("transaction", "single_key", "per_key")),
    FOLLOWER("lockstep.follower", "off", SettingValues::normalizeBoolean),
    /** {@code default} follows the cluster's setting. */
    READ_CONSISTENCY("lockstep.read_consistency", "default", SettingValues.oneOf("session", "latest", "default")),
    WAIT_TIMEOUT("lockstep.wait_timeout", "5s", SettingValues::normalizeDuration),
    STATEMENT_TIMEOUT("statement_timeout", "0", SettingValues::normalizeDuration),
    LOCK_TIMEOUT("lock_timeout", "0", SettingValues::normalizeDuration),
    IDLE_IN_TRANSACTION_TIMEOUT("idle_in_transaction_session_timeout", "0", SettingValues::normalizeDuration),
    DEFAULT_ISOLATION(
            "default_transaction_isolation",
            "read committed",
            SettingValues.oneOf("read uncommitted", "read committed", "repeatable read", "serializable")),
    DEFAULT_READ_ONLY("default_transaction_read_only", "off", SettingValues::normalizeBoolean),
    APPLICATION_NAME("application_name", "", value -> value),
    TIME_ZONE("TimeZone", "UTC", SettingValues::normalizeTimeZone),
    CLIENT_ENCODING("client_encoding", "UTF8", SettingValues::normalizeEncoding),
    CLIENT_MIN_MESSAGES(
            "client_min_messages",
            "notice",
            SettingValues.oneOf("debug5", "debug4", "debug3", "debug2", "debug1", "log", "notice", "warning", "error")),
    DATE_STYLE("DateStyle", "ISO, MDY", SettingValues.only("ISO, MDY", "iso(, *(mdy|us))?")),
    INTERVAL_STYLE("IntervalStyle", "postgres", SettingValues.only("postgres", "postgres")),
    BYTEA_OUTPUT("bytea_output", "hex", SettingValues.only("hex", "hex")),
    STANDARD_CONFORMING_STRINGS("standard_conforming_strings", "on", SettingValues.only("on", "on|true|yes|1")),
    SYNCHRONOUS_COMMIT("synchronous_commit", "on", SettingValues.only("on", "on|true|yes|1")),
    /** Every positive value selects the shortest output that round-trips. */
    EXTRA_FLOAT_DIGITS("extra_float_digits", "1", SettingValues.oneOf("1", "2", "3")),
    SEARCH_PATH("search_path", "\"$user\", public", SettingValues::normalizeSearchPath),
    TRANSACTION_TIMEOUT("transaction_timeout", "0", SettingValues.only("0", "0")),
    IDLE_SESSION_TIMEOUT("idle_session_timeout", "0", SettingValues.only("0", "0")),
    DEFAULT_WITH_OIDS("default_with_oids", "off", SettingValues.only("off", "off|false")),
    // Dumps and drivers set these. They configure features that do not exist here, so every value holds.
    CHECK_FUNCTION_BODIES("check_function_bodies", "on", SettingValues::normalizeBoolean),
    SYNCHRONIZE_SEQSCANS("synchronize_seqscans", "on", SettingValues::normalizeBoolean),
    ESCAPE_STRING_WARNING("escape_string_warning", "off", SettingValues::normalizeBoolean),
    ROW_SECURITY("row_security", "on", SettingValues::normalizeBoolean),
    JIT("jit", "off", SettingValues::normalizeBoolean),
    XML_OPTION("xmloption", "content", SettingValues.oneOf("content", "document")),
    DEFAULT_TABLESPACE("default_tablespace", "", SettingValues.only("", "")),
    DEFAULT_TABLE_ACCESS_METHOD("default_table_access_method", "heap", SettingValues.only("heap", "heap")),
    SERVER_VERSION("server_version", "15.0", null),
    SERVER_VERSION_NUM("server_version_num", "150000", null),
    SERVER_ENCODING("server_encoding", "UTF8", null),
    INTEGER_DATETIMES("integer_datetimes", "on", null),
    IN_HOT_STANDBY("in_hot_standby", "off", null),
    LC_COLLATE("lc_collate", "C", null),

    MAX_IDENTIFIER_LENGTH("max_identifier_length", "63", null),
    MAX_INDEX_KEYS("max_index_keys", "32", null);

    /** The parameters whose changes are sent to the client as ParameterStatus. */
    public static final ImmutableList<Setting> REPORTED = ImmutableList.of(
            APPLICATION_NAME,
            CLIENT_ENCODING,
            DATE_STYLE,
            DEFAULT_READ_ONLY,
            IN_HOT_STANDBY,
            INTEGER_DATETIMES,
            INTERVAL_STYLE,
            SERVER_ENCODING,
            SERVER_VERSION,
            STANDARD_CONFORMING_STRINGS,
            TIME_ZONE);

    private final String parameterName;
    private final String defaultValue;
    private final SettingValues.@Nullable Normalizer normalizer;

    Setting(String parameterName, String defaultValue, SettingValues.@Nullable Normalizer normalizer) {
        this.parameterName = parameterName;
        this.defaultValue = defaultValue;
        this.normalizer = normalizer;
    }

    public static @Nullable Setting findByName(String name) {
        for (Setting setting : values()) {
            if (setting.parameterName.equalsIgnoreCase(name)) {
                return setting;
            }
        }
        return null;
    }

    public String parameterName() {
        return parameterName;
    }

    String defaultValue() {
        return defaultValue;
    }

    /** Returns the canonical spelling of {@code value}, or throws if this parameter cannot take it. */
    public String normalize(String value) {
        if (normalizer == null) {
            throw createReadOnlyError(parameterName);
        }
        String normalized = normalizer.normalize(value);
        if (normalized == null) {
            throw new SqlException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "invalid value for parameter \"" + parameterName + "\": \"" + value + "\"");
        }
        return normalized;
    }

    public static SqlException createReadOnlyError(String name) {
        return new SqlException(SqlState.CANT_CHANGE_RUNTIME_PARAM, "parameter \"" + name + "\" cannot be changed");
    }
}
