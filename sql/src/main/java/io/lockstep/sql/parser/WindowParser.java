package io.lockstep.sql.parser;

import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.plan.WindowFrame;
import io.lockstep.sql.plan.WindowFrame.BoundKind;
import io.lockstep.sql.syntax.Term;
import io.lockstep.sql.syntax.WindowSyntax;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;

/** Parses OVER and WINDOW clauses. */
final class WindowParser {
    private WindowParser() {}

    /** Reads what follows OVER. */
    static Term parseCall(Term.Call call, TokenCursor tokens) {
        return tokens.isAt("(")
                ? new Term.WindowCall(call, tokens.readParenthesized(WindowParser::parseWindow), false)
                : new Term.WindowCall(call, new WindowSyntax(tokens.readName(), List.of(), List.of(), null), true);
    }

    /** Reads what follows WINDOW, and returns the windows by name in their order. */
    static Map<String, WindowSyntax> parseDefinitions(TokenCursor tokens) {
        Map<String, WindowSyntax> windows = new LinkedHashMap<>();
        do {
            String name = tokens.readName();
            tokens.expect("as");
            if (windows.put(name, tokens.readParenthesized(WindowParser::parseWindow)) != null) {
                throw new SqlException(SqlState.WINDOWING_ERROR, "window \"" + name + "\" is already defined");
            }
        } while (tokens.accept(","));
        return windows;
    }

    private static WindowSyntax parseWindow(TokenCursor tokens) {
        boolean hasBase = !tokens.isAtEnd()
                && Stream.of("partition", "order", "rows", "range", "groups").noneMatch(tokens::isAt);
        return new WindowSyntax(
                hasBase ? tokens.readName() : null,
                tokens.accept("partition", "by") ? tokens.readList(TermParser::parse) : List.of(),
                QueryConverter.parseOrderBy(tokens),
                tokens.isAtEnd() ? null : parseFrame(tokens));
    }

    private static WindowSyntax.Frame parseFrame(TokenCursor tokens) {
        WindowFrame.Unit unit = readKeywords(tokens, WindowFrame.Unit.values());
        boolean hasEnd = tokens.accept("between");
        WindowSyntax.Bound start = parseBound(tokens);
        tokens.require(!hasEnd || tokens.accept("and"));
        WindowSyntax.Bound end = hasEnd ? parseBound(tokens) : new WindowSyntax.Bound(BoundKind.CURRENT_ROW, null);
        if (start.kind() == BoundKind.UNBOUNDED_FOLLOWING
                || end.kind() == BoundKind.UNBOUNDED_PRECEDING
                || start.kind().compareTo(end.kind()) > 0) {
            throw new SqlException(
                    SqlState.WINDOWING_ERROR,
                    "a frame cannot start at %s and end at %s"
                            .formatted(start.kind(), end.kind())
                            .replace('_', ' '));
        }
        return new WindowSyntax.Frame(
                unit,
                start,
                end,
                tokens.accept("exclude")
                        ? readKeywords(tokens, WindowFrame.Exclusion.values())
                        : WindowFrame.Exclusion.NO_OTHERS);
    }

    private static WindowSyntax.Bound parseBound(TokenCursor tokens) {
        Term offset = tokens.isAt("unbounded") || tokens.isAt("current", "row") ? null : TermParser.parse(tokens);
        return new WindowSyntax.Bound(
                offset == null
                        ? readKeywords(tokens, BoundKind.values())
                        : readKeywords(tokens, new BoundKind[] {BoundKind.PRECEDING, BoundKind.FOLLOWING}),
                offset);
    }

    /** Reads the words in the name of one of {@code choices}. */
    private static <T extends Enum<T>> T readKeywords(TokenCursor tokens, T[] choices) {
        for (T choice : choices) {
            if (tokens.accept(choice.name().toLowerCase(Locale.ROOT).split("_", -1))) {
                return choice;
            }
        }
        throw tokens.createSyntaxError();
    }
}
