package io.lockstep.gateway.session;

import com.google.common.base.Ascii;
import com.google.common.primitives.Longs;
import io.lockstep.gateway.lane.TokenReporter;
import io.lockstep.gateway.settings.Setting;
import io.lockstep.gateway.settings.Settings;
import io.lockstep.gateway.settings.StartupOptions;
import io.lockstep.gateway.token.Token;
import io.lockstep.pgwire.BackendMessages;
import io.lockstep.pgwire.SessionMemory;
import io.lockstep.protocol.cluster.Cut;
import io.lockstep.protocol.cluster.ReadFreshness;
import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.Privilege;
import io.lockstep.sql.catalog.User;
import io.lockstep.sql.plan.SessionCommand.Isolation;
import io.lockstep.sql.plan.SessionCommand.TransactionModes;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * SET and SHOW. Stored {@link Settings} follow the transaction, as in PostgreSQL. The other names are views of the
 * session's state, and a rollback never lowers its token.
 */
public final class SessionParameters {

    private static final String READ_POSITIONS = "lockstep.read_positions";

    /** The values in effect, and those that remain after a commit discards SET LOCAL. */
    record State(Settings current, Settings afterCommit) {
        long estimateBytesBeyond(State other) {
            return current.estimateBytesBeyond(other.current)
                    + Math.min(
                            afterCommit.estimateBytesBeyond(current),
                            afterCommit.estimateBytesBeyond(other.afterCommit));
        }
    }

    static final State INITIAL_STATE = new State(Settings.DEFAULTS, Settings.DEFAULTS);

    private final Session session;
    private final SessionMemory.Allocation settingsMemory;
    private final SessionMemory.Allocation sequenceMemory;
    private State state = INITIAL_STATE;
    /** The state to restore on rollback, or null if the transaction has changed nothing. */
    private @Nullable State committedState;

    private Settings resetValues = Settings.DEFAULTS;
    private @Nullable Settings reported;

    SessionParameters(Session session) {
        this.session = session;
        this.settingsMemory = session.connection().memory().createAllocation("settings");
        this.sequenceMemory = session.connection().memory().createAllocation("sequence values");
    }

    /** Applies the defaults of the database and the user, and the start-up packet, which together are what RESET restores. */
    public void initialize(Map<String, String> startupParameters) {
        Catalog catalog = session.lane().cluster().metadata().catalog();
        catalog.getDatabase().settings().forEach((name, value) -> set(name, value, false));
        User user = catalog.findUser(session.user());
        if (user != null) {
            user.settings().forEach((name, value) -> set(name, value, false));
        }
        StartupOptions.listAssignments(startupParameters)
                .forEach(entry -> set(entry.getKey(), entry.getValue(), false));
        finishTransaction(true);
        resetValues = state.current;
    }

    /** Sets a parameter, or resets it if {@code value} is null. */
    public void set(String name, @Nullable String value, boolean isLocal) {
        switch (Ascii.toLowerCase(name)) {
            case TokenReporter.PARAMETER_NAME -> session.token().merge(Objects.requireNonNullElse(value, ""), false);
            case "lockstep.session" -> session.token().merge(Objects.requireNonNullElse(value, ""), true);
            case SequenceValues.PARAMETER_NAME -> {
                String text = Objects.requireNonNullElse(value, "");
                sequenceMemory.resize(SequenceValues.estimateBytes(text));
                session.sequenceValues().replaceAll(text);
            }
            case "transaction_isolation" ->
                session.transaction()
                        .isolation()
                        .setModes(new TransactionModes(
                                parseIsolation(normalizeMode(Setting.DEFAULT_ISOLATION, value)), null));
            case "transaction_read_only" ->
                session.transaction()
                        .isolation()
                        .setModes(new TransactionModes(
                                null,
                                normalizeMode(Setting.DEFAULT_READ_ONLY, value).equals("on")));
            case "role", "session_authorization" -> {
                if (value != null && !value.equals(session.user()) && !value.equalsIgnoreCase("none")) {
                    throw SqlException.unsupported("switching to another role").withHint("Connect as that user.");
                }
            }
            case "lockstep.read_cut",
                    READ_POSITIONS,
                    "lockstep.commit_position",
                    "is_superuser",
                    "lc_ctype",
                    ReadFreshness.CONSISTENCY_SETTING -> throw Setting.createReadOnlyError(name);
            default -> {
                String newValue = value != null ? value : Objects.requireNonNullElse(resetValues.find(name), "");
                State changed = new State(
                        state.current.with(name, newValue),
                        isLocal ? state.afterCommit : state.afterCommit.with(name, newValue));
                settingsMemory.resize(estimateBytes(changed));
                update(changed);
            }
        }
    }

    public void setDefaultModes(TransactionModes modes) {
        if (modes.isolation() != null) {
            set(Setting.DEFAULT_ISOLATION.parameterName(), formatIsolation(modes.isolation()), false);
        }
        if (modes.isReadOnly() != null) {
            set(Setting.DEFAULT_READ_ONLY.parameterName(), formatBoolean(modes.isReadOnly()), false);
        }
    }

    public void resetAll() {
        update(new State(resetValues, resetValues));
    }

    public String get(String name) {
        String value = find(name);
        if (value == null) {
            throw Settings.createUnrecognizedError(name);
        }
        return value;
    }

    /** Like {@link #get}, but asks the controller for a cut that this node does not have. */
    public LoopFuture<String> fetch(String name) {
        long cutNumber = session.token().lastReadCut();
        if (!name.equals(READ_POSITIONS)
                || cutNumber == Token.NO_CUT
                || session.lane().cluster().findCut(cutNumber) != null) {
            return LoopFuture.completedFuture(get(name));
        }
        return session.cancellation()
                .startOperation(() -> session.lane().controller().fetchCuts(cutNumber, 1))
                .thenApply(cuts -> formatPositions(cuts.getFirst()));
    }

    public @Nullable String find(String name) {
        SessionToken token = session.token();
        return switch (Ascii.toLowerCase(name)) {
            case TokenReporter.PARAMETER_NAME, "lockstep.session" -> token.encode();
            case "lockstep.read_cut" -> token.lastReadCut() == Token.NO_CUT ? "" : Long.toString(token.lastReadCut());
            case READ_POSITIONS ->
                token.lastReadCut() == Token.NO_CUT
                        ? ""
                        : formatPositions(session.lane().cluster().findCut(token.lastReadCut()));
            case "lockstep.commit_position" -> token.formatCommitPosition();
            case SequenceValues.PARAMETER_NAME -> session.sequenceValues().encode();
            case "transaction_isolation" ->
                formatIsolation(session.transaction().isolation().getLevel());
            case "transaction_read_only" ->
                formatBoolean(session.transaction().isolation().isReadOnly());
            case "is_superuser" -> formatBoolean(session.hasPrivilege(Privilege.ADMIN));
            case "session_authorization" -> session.user();
            case "lockstep.read_consistency" ->
                ReadFreshness.formatConsistency(session.freshness().readsLatest());
            case ReadFreshness.CONSISTENCY_SETTING ->
                ReadFreshness.formatConsistency(session.lane()
                        .cluster()
                        .metadata()
                        .settings()
                        .freshness()
                        .readsLatest());
            case "role" -> "none";
            case "lc_ctype" ->
                session.lane().cluster().metadata().catalog().getDatabase().getCharacterType();
            default -> state.current.find(name);
        };
    }

    /** Returns a row of name and value for each {@link Setting}. */
    public List<Object[]> listValues() {
        return Arrays.stream(Setting.values())
                .map(setting -> new Object[] {setting.parameterName(), get(setting.parameterName())})
                .toList();
    }

    /** Writes a ParameterStatus for each reported parameter that has changed. */
    public void reportChanges(ByteWriter out) {
        Settings current = state.current;
        if (!current.equals(reported)) {
            for (Setting setting : Setting.REPORTED) {
                if (reported == null || !reported.get(setting).equals(current.get(setting))) {
                    BackendMessages.writeParameterStatus(out, setting.parameterName(), current.get(setting));
                }
            }
            if (reported == null) {
                List.of("is_superuser", "session_authorization")
                        .forEach(name -> BackendMessages.writeParameterStatus(out, name, get(name)));
            }
            reported = current;
        }
        session.sequenceValues().reportChange(out);
        session.token().reportChange(out);
    }

    Settings current() {
        return state.current;
    }

    State state() {
        return state;
    }

    void update(State newState) {
        if (committedState == null) {
            committedState = state;
        }
        state = newState;
        settingsMemory.forceResize(estimateBytes(state));
    }

    void finishTransaction(boolean isCommitted) {
        if (committedState != null) {
            state = isCommitted ? new State(state.afterCommit, state.afterCommit) : committedState;
            committedState = null;
            settingsMemory.forceResize(estimateBytes(state));
        }
    }

    /** Returns the size of {@code newState} together with the state that a rollback would restore. */
    private long estimateBytes(State newState) {
        State restored = Objects.requireNonNullElse(committedState, state);
        return restored.estimateBytesBeyond(INITIAL_STATE) + newState.estimateBytesBeyond(restored);
    }

    static Isolation parseIsolation(String value) {
        return switch (value) {
            case "serializable" -> Isolation.SERIALIZABLE;
            case "repeatable read" -> Isolation.REPEATABLE_READ;
            default -> Isolation.READ_COMMITTED;
        };
    }

    private String normalizeMode(Setting defaultMode, @Nullable String value) {
        return value == null ? state.current.get(defaultMode) : defaultMode.normalize(value);
    }

    private static String formatPositions(@Nullable Cut cut) {
        if (cut == null) {
            throw new SqlException(SqlState.SNAPSHOT_TOO_OLD, "the cut of the last read is no longer retained");
        }
        return Longs.join(",", cut.indexes());
    }

    private static String formatIsolation(Isolation isolation) {
        return Ascii.toLowerCase(isolation.name()).replace('_', ' ');
    }

    private static String formatBoolean(boolean value) {
        return value ? "on" : "off";
    }
}
