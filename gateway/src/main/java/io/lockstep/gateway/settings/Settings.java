package io.lockstep.gateway.settings;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableMap;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.catalog.Namespace;
import io.lockstep.sql.type.Values;
import java.time.ZoneId;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** An immutable assignment of all configuration parameters, with those that statements need already parsed. */
public final class Settings {
    private static final String USER_SCHEMA = "$user";
    private static final ImmutableList<String> DEFAULT_SEARCH_PATH = ImmutableList.of(USER_SCHEMA, Namespace.PUBLIC);

    public static final Settings DEFAULTS = new Settings(ImmutableMap.of());

    private static final int MAX_OVERRIDE_COUNT = 128;
    private static final int MAX_VALUE_LENGTH = 8192;
    private static final int MAX_NAME_LENGTH = 1024;
    private static final int INSTANCE_BYTES = 160;
    private static final int ENTRY_BYTES = 40;

    private final ImmutableMap<String, String> overrides;
    private final ZoneId timeZone;
    private final List<String> searchPath;
    private final long waitTimeoutNanos;
    private final long statementTimeoutNanos;
    private final long lockTimeoutNanos;
    private final long idleInTransactionTimeoutNanos;
    private final boolean isPerKey;
    private final boolean isSingleKey;
    private final @Nullable Boolean readsLatest;
    private final boolean isReadOnlyByDefault;
    private final String defaultIsolation;

    private Settings(ImmutableMap<String, String> overrides) {
        this.overrides = overrides;
        timeZone = SettingValues.parseTimeZone(get(Setting.TIME_ZONE));
        searchPath = overrides.containsKey(Setting.SEARCH_PATH.parameterName())
                ? requireNonNull(SettingValues.parseSearchPath(get(Setting.SEARCH_PATH)))
                : DEFAULT_SEARCH_PATH;
        waitTimeoutNanos = parseNanos(Setting.WAIT_TIMEOUT);
        statementTimeoutNanos = parseNanos(Setting.STATEMENT_TIMEOUT);
        lockTimeoutNanos = parseNanos(Setting.LOCK_TIMEOUT);
        idleInTransactionTimeoutNanos = parseNanos(Setting.IDLE_IN_TRANSACTION_TIMEOUT);
        isPerKey = get(Setting.ATOMICITY).equals("per_key");
        isSingleKey = get(Setting.ATOMICITY).equals("single_key");
        String consistency = get(Setting.READ_CONSISTENCY);
        readsLatest = consistency.equals("default") ? null : consistency.equals("latest");
        isReadOnlyByDefault = get(Setting.DEFAULT_READ_ONLY).equals("on");
        defaultIsolation = get(Setting.DEFAULT_ISOLATION);
    }

    public String get(Setting setting) {
        return Objects.requireNonNullElse(overrides.get(setting.parameterName()), setting.defaultValue());
    }

    /** Returns the value of a built-in or application-defined parameter, or null if there is none. */
    public @Nullable String find(String name) {
        Setting setting = Setting.findByName(name);
        return setting == null ? overrides.get(Ascii.toLowerCase(name)) : get(setting);
    }

    /** Returns a copy with one parameter changed. Applications may define parameters under their own prefix. */
    public Settings with(String name, String value) {
        if (name.length() > MAX_NAME_LENGTH) {
            throw new SqlException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "a parameter name of " + name.length() + " characters exceeds the limit of " + MAX_NAME_LENGTH);
        }
        Setting setting = Setting.findByName(name);
        String key = setting == null ? Ascii.toLowerCase(name) : setting.parameterName();
        if (setting == null && (!key.contains(".") || key.startsWith("lockstep."))) {
            throw createUnrecognizedError(name);
        }
        if (value.length() > MAX_VALUE_LENGTH
                || (overrides.size() >= MAX_OVERRIDE_COUNT && !overrides.containsKey(key))) {
            throw new SqlException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "cannot set \"" + name + "\": a session is limited to " + MAX_OVERRIDE_COUNT + " parameters of "
                            + MAX_VALUE_LENGTH + " characters");
        }
        // Unlike the builder, this map keeps the first instance of a name, which older assignments share.
        Map<String, String> changed = new LinkedHashMap<>(overrides);
        changed.put(key, setting == null ? value : setting.normalize(value));
        return new Settings(ImmutableMap.copyOf(changed));
    }

    public Settings withAll(Map<String, String> valuesByName) {
        Settings result = this;
        for (Map.Entry<String, String> entry : valuesByName.entrySet()) {
            result = result.with(entry.getKey(), entry.getValue());
        }
        return result;
    }

    /** Returns the heap that this assignment needs in addition to {@code other}, with which it may share values. */
    @SuppressWarnings("ReferenceEquality") // An equal copy of a value takes memory of its own.
    public long estimateBytesBeyond(Settings other) {
        if (this == other) {
            return 0;
        }
        long byteCount = INSTANCE_BYTES + (long) ENTRY_BYTES * overrides.size();
        for (Map.Entry<String, String> entry : overrides.entrySet()) {
            if (entry.getValue() != other.overrides.get(entry.getKey())) {
                byteCount += Values.estimateValueBytes(entry.getValue());
            }
            if (!other.overrides.containsKey(entry.getKey())) {
                byteCount += (long) Character.BYTES * entry.getKey().length();
            }
        }
        return byteCount;
    }

    public static SqlException createUnrecognizedError(String name) {
        return new SqlException(SqlState.UNDEFINED_OBJECT, "unrecognized configuration parameter \"" + name + "\"");
    }

    public ZoneId timeZone() {
        return timeZone;
    }

    /** Returns the search path as it was set, which may contain {@code $user}. */
    public List<String> searchPath() {
        return searchPath;
    }

    public List<String> expandSearchPath(String userName) {
        return searchPath.stream()
                .map(name -> name.equals(USER_SCHEMA) ? userName : name)
                .toList();
    }

    public long waitTimeoutNanos() {
        return waitTimeoutNanos;
    }

    public long statementTimeoutNanos() {
        return statementTimeoutNanos;
    }

    public long lockTimeoutNanos() {
        return lockTimeoutNanos;
    }

    public long idleInTransactionTimeoutNanos() {
        return idleInTransactionTimeoutNanos;
    }

    public boolean isSingleKey() {
        return isSingleKey;
    }

    public boolean isPerKey() {
        return isPerKey;
    }

    /** Returns null if the session follows the cluster's setting. */
    public @Nullable Boolean readsLatest() {
        return readsLatest;
    }

    public boolean isReadOnlyByDefault() {
        return isReadOnlyByDefault;
    }

    public String defaultIsolation() {
        return defaultIsolation;
    }

    private long parseNanos(Setting setting) {
        return MILLISECONDS.toNanos(SettingValues.parseMillis(get(setting)));
    }
}
