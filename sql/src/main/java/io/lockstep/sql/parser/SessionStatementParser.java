package io.lockstep.sql.parser;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import com.google.common.collect.ImmutableMap;
import io.lockstep.runtime.codec.Codec;
import io.lockstep.runtime.codec.CodecException;
import io.lockstep.sql.Identifiers;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.CatalogChange;
import io.lockstep.sql.plan.Command;
import io.lockstep.sql.plan.SessionCommand;
import io.lockstep.sql.syntax.Statement;
import io.lockstep.sql.type.Interval;
import io.lockstep.sql.type.SqlType;
import io.lockstep.sql.type.TextFormat;
import java.time.ZoneOffset;
import java.util.Base64;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.StringJoiner;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** Parses the statements for transactions, settings, prepared statements and cursors. */
final class SessionStatementParser {
    private static final ImmutableMap<List<String>, String> SPECIAL_SETTING_NAMES = ImmutableMap.of(
            List.of("time", "zone"), "timezone",
            List.of("session", "authorization"), "session_authorization",
            List.of("transaction", "isolation", "level"), "transaction_isolation",
            List.of("names"), "client_encoding",
            List.of("schema"), "search_path",
            List.of("role"), "role");

    private final TokenCursor tokens;

    private SessionStatementParser(TokenCursor tokens) {
        this.tokens = tokens;
    }

    static Statement parse(TokenCursor tokens) {
        String verb = tokens.peek().getSymbol();
        tokens.require(tokens.acceptAny(
                "begin",
                "start",
                "commit",
                "end",
                "rollback",
                "abort",
                "savepoint",
                "release",
                "set",
                "reset",
                "show",
                "prepare",
                "deallocate",
                "discard",
                "fetch",
                "move",
                "close"));
        SessionCommand command = new SessionStatementParser(tokens).parseCommand(verb);
        return new Statement.Utility(getTag(verb.toUpperCase(Locale.ROOT), command), command);
    }

    /** Parses what follows ALTER SYSTEM. */
    static Statement parseAlterSystem(TokenCursor tokens) {
        if (!tokens.accept("set")) {
            throw tokens.createUnsupportedWordError("ALTER SYSTEM");
        }
        SessionStatementParser parser = new SessionStatementParser(tokens);
        String name = parser.parseSettingName();
        tokens.require(tokens.acceptAny("=", "to"));
        String value = parser.parseSettingValue(/* isNameList= */ false);
        return new Statement.Utility(
                "ALTER SYSTEM",
                name.equals("restore_catalog") ? decodeRestore(value) : new Command.AlterSystem(name, value));
    }

    /** Parses the SET or RESET clause of a default. {@code change} gets a null value for RESET, and also a null name for RESET ALL. */
    static Command parseDefault(
            TokenCursor tokens, BiFunction<@Nullable String, @Nullable String, CatalogChange> change) {
        return switch (new SessionStatementParser(tokens)
                .parseCommand(tokens.readToken().text())) {
            case SessionCommand.SetSetting set
            when !set.isLocal() -> new Command.Ddl(change.apply(set.name(), set.value()), List.of(), List.of());
            case SessionCommand.ResetAll _ -> new Command.Ddl(change.apply(null, null), List.of(), List.of());
            default -> throw tokens.createSyntaxError();
        };
    }

    /** Decodes the catalog that {@code lockstep restore} sends. */
    private static Command decodeRestore(String value) {
        try {
            int prefixLength = value.indexOf(':') + 1;
            Catalog saved = Codec.of(Catalog.class).decode(Base64.getDecoder().decode(value.substring(prefixLength)));
            if (!value.substring(0, prefixLength).equals(CatalogChange.Restore.formatPrefix(saved.featureVersion()))) {
                throw new SqlException(
                        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                        "this lockstep restore does not support feature version %d; use the command of the cluster's release"
                                .formatted(saved.featureVersion()));
            }
            return new Command.Ddl(new CatalogChange.Restore(saved), List.of(), List.of());
        } catch (IllegalArgumentException | CodecException e) {
            throw new SqlException(
                    SqlState.INVALID_PARAMETER_VALUE, "restore_catalog is not an encoded catalog: " + e.getMessage());
        }
    }

    private static String getTag(String verb, SessionCommand command) {
        return switch (command) {
            case SessionCommand.Begin _ when verb.equals("START") -> "START TRANSACTION";
            case SessionCommand.Commit _ -> "COMMIT";
            case SessionCommand.Rollback _ -> "ROLLBACK";
            case SessionCommand.DiscardAll _ -> "DISCARD ALL";
            case SessionCommand.SetConstraints _ -> "SET CONSTRAINTS";
            case SessionCommand.Deallocate deallocate when deallocate.name() == null -> "DEALLOCATE ALL";
            case SessionCommand.CloseCursor close -> close.name() == null ? "CLOSE CURSOR ALL" : "CLOSE CURSOR";
            default -> verb;
        };
    }

    private SessionCommand parseCommand(String verb) {
        return switch (verb) {
            case "begin", "start" -> {
                tokens.require(tokens.acceptAny("transaction", "work") || verb.equals("begin"));
                yield new SessionCommand.Begin(parseTransactionModes());
            }
            case "commit", "end" -> parseTransactionEnd(new SessionCommand.Commit());
            case "rollback", "abort" -> parseTransactionEnd(new SessionCommand.Rollback());
            case "savepoint" -> new SessionCommand.Savepoint(tokens.readName());
            case "release" -> new SessionCommand.ReleaseSavepoint(parseSavepointName());
            case "set" -> parseSet();
            case "reset" ->
                tokens.accept("all")
                        ? new SessionCommand.ResetAll()
                        : new SessionCommand.SetSetting(parseSettingName(), null, false);
            case "show" -> new SessionCommand.Show(parseSettingName());
            case "prepare" -> parsePrepare();
            case "deallocate" -> {
                tokens.accept("prepare");
                yield new SessionCommand.Deallocate(tokens.accept("all") ? null : tokens.readName());
            }
            case "discard" -> {
                if (!tokens.accept("all")) {
                    throw tokens.createUnsupportedWordError("DISCARD");
                }
                yield new SessionCommand.DiscardAll();
            }
            case "close" -> new SessionCommand.CloseCursor(tokens.accept("all") ? null : tokens.readName());
            default -> parseFetch(verb.equals("move"));
        };
    }

    private SessionCommand parseTransactionEnd(SessionCommand command) {
        tokens.acceptAny("transaction", "work");
        if (command instanceof SessionCommand.Rollback && tokens.accept("to")) {
            return new SessionCommand.RollbackToSavepoint(parseSavepointName());
        }
        if (tokens.isAt("prepared")) {
            throw tokens.createUnsupportedError("two-phase commit");
        }
        tokens.rejectUnsupported("and", "chain");
        tokens.accept("and", "no", "chain");
        return command;
    }

    private String parseSavepointName() {
        tokens.accept("savepoint");
        return tokens.readName();
    }

    private SessionCommand.TransactionModes parseTransactionModes() {
        SessionCommand.Isolation isolation = null;
        Boolean isReadOnly = null;
        while (!tokens.isAtEnd()) {
            if (tokens.accept("isolation", "level")) {
                isolation = parseIsolation();
            } else if (tokens.accept("read")) {
                isReadOnly = tokens.isAt("only");
                tokens.require(tokens.acceptAny("only", "write"));
            } else {
                // DEFERRABLE asks that a read-only transaction never fail to serialize, which always holds.
                tokens.accept("not");
                tokens.expect("deferrable");
            }
            tokens.accept(",");
        }
        return new SessionCommand.TransactionModes(isolation, isReadOnly);
    }

    private SessionCommand.Isolation parseIsolation() {
        if (tokens.accept("serializable")) {
            return SessionCommand.Isolation.SERIALIZABLE;
        }
        if (tokens.accept("repeatable", "read")) {
            return SessionCommand.Isolation.REPEATABLE_READ;
        }
        tokens.require(tokens.accept("read") && tokens.acceptAny("committed", "uncommitted"));
        return SessionCommand.Isolation.READ_COMMITTED;
    }

    private SessionCommand parseSet() {
        if (tokens.accept("session", "characteristics", "as", "transaction")) {
            return new SessionCommand.SetTransaction(parseTransactionModes(), true);
        }
        boolean isLocal = tokens.accept("local");
        if (!isLocal && !tokens.peek(1).is("authorization")) {
            tokens.accept("session");
        }
        tokens.rejectUnsupported("transaction", "snapshot");
        if (tokens.accept("constraints")) {
            List<SessionCommand.SetConstraints.Name> names = tokens.accept("all")
                    ? List.of()
                    : tokens.readList(TokenCursor::readRelationName).stream()
                            .map(name -> new SessionCommand.SetConstraints.Name(name.schema(), name.name()))
                            .toList();
            boolean isDeferred = tokens.accept("deferred");
            tokens.require(isDeferred || tokens.accept("immediate"));
            return new SessionCommand.SetConstraints(names, isDeferred);
        }
        if (tokens.accept("transaction")) {
            return new SessionCommand.SetTransaction(parseTransactionModes(), false);
        }
        String name = parseSettingName();
        tokens.require(tokens.acceptAny("=", "to") || SPECIAL_SETTING_NAMES.containsValue(name));
        boolean isDefault = tokens.accept("default") || (name.equals("timezone") && tokens.accept("local"));
        if (name.equals("timezone") && tokens.accept("interval")) {
            return new SessionCommand.SetSetting(name, parseIntervalZone(), isLocal);
        }
        return new SessionCommand.SetSetting(
                name, isDefault ? null : parseSettingValue(name.equals("search_path")), isLocal);
    }

    /** Returns the POSIX name of an offset east of Greenwich, as PostgreSQL shows it. */
    private String parseIntervalZone() {
        Interval offset = Interval.fromValue(TextFormat.parse(tokens.readString(), SqlType.INTERVAL, ZoneOffset.UTC));
        tokens.accept("hour", "to", "minute");
        if (offset.months() != 0 || offset.days() != 0) {
            throw new SqlException(
                    SqlState.INVALID_PARAMETER_VALUE, "a time zone interval must not have months or days");
        }
        long minutes = Math.abs(MICROSECONDS.toMinutes(offset.micros()));
        String digits = String.format(Locale.ROOT, "%02d:%02d", minutes / 60, minutes % 60)
                .replace(":00", "");
        return offset.micros() < 0 ? "<-" + digits + ">+" + digits : "<+" + digits + ">-" + digits;
    }

    private String parseSettingName() {
        for (Map.Entry<List<String>, String> special : SPECIAL_SETTING_NAMES.entrySet()) {
            if (!tokens.peek(1).is(".") && tokens.accept(special.getKey().toArray(String[]::new))) {
                return special.getValue();
            }
        }
        StringJoiner name = new StringJoiner(".");
        do {
            name.add(tokens.readLabel());
        } while (tokens.accept("."));
        return name.toString().toLowerCase(Locale.ROOT);
    }

    private String parseSettingValue(boolean isNameList) {
        return String.join(", ", tokens.readList(_ -> {
            String sign =
                    tokens.isAt("-") || tokens.isAt("+") ? tokens.readToken().text() : "";
            Lexeme value = tokens.peek();
            tokens.require(value.isLabel() || value.kind() == Lexeme.Kind.STRING || value.kind() == Lexeme.Kind.NUMBER);
            String text = sign + tokens.readToken().text();
            return isNameList ? Identifiers.quote(text) : text;
        }));
    }

    private SessionCommand parsePrepare() {
        if (tokens.isAt("transaction") && tokens.peek(1).kind() == Lexeme.Kind.STRING) {
            throw tokens.createUnsupportedError("two-phase commit");
        }
        String name = tokens.readName();
        List<SqlType> types =
                tokens.isAt("(") ? tokens.readParenthesizedList(TypeParser::parseWithoutTypmod) : List.of();
        tokens.expect("as");
        String sql = tokens.getRemainingText();
        DmlConverter.parse(tokens);
        return new SessionCommand.Prepare(name, types, sql);
    }

    private SessionCommand parseFetch(boolean isMove) {
        if (tokens.acceptAny("prior", "first", "last", "absolute", "relative", "backward", "-")) {
            throw tokens.createUnsupportedError("moving a cursor in any direction but forward");
        }
        tokens.acceptAny("next", "forward");
        long rowCount = tokens.accept("all")
                ? Long.MAX_VALUE
                : tokens.peek().kind() == Lexeme.Kind.NUMBER ? tokens.readInteger() : 1;
        if (rowCount == 0) {
            throw tokens.createUnsupportedError("fetching a cursor's current row again");
        }
        tokens.acceptAny("from", "in");
        return new SessionCommand.Fetch(tokens.readName(), rowCount, isMove);
    }
}
