package io.lockstep.gateway.settings;

import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/** Extracts the configuration parameters from a start-up packet. */
public final class StartupOptions {
    private static final Pattern ARGUMENT = Pattern.compile("(?:[^\\s\\\\]++|\\\\.)++");

    private StartupOptions() {}

    /** Returns the assignments in the order in which they apply: those in {@code options} first. */
    public static List<Map.Entry<String, String>> listAssignments(Map<String, String> startupParameters) {
        List<Map.Entry<String, String>> assignments = new ArrayList<>();
        Iterator<String> arguments = ARGUMENT.matcher(startupParameters.getOrDefault("options", ""))
                .results()
                .map(match -> match.group().replaceAll("\\\\(.)", "$1"))
                .iterator();
        while (arguments.hasNext()) {
            String argument = arguments.next();
            assignments.add(parseAssignment(
                    argument.equals("-c") && arguments.hasNext() ? argument + arguments.next() : argument));
        }
        startupParameters.forEach((name, value) -> {
            if (!name.equals("user") && !name.equals("database") && !name.equals("options")) {
                assignments.add(Map.entry(name, value));
            }
        });
        return assignments;
    }

    private static Map.Entry<String, String> parseAssignment(String argument) {
        int separator = argument.indexOf('=');
        if (separator < 0 || !(argument.startsWith("-c") || argument.startsWith("--"))) {
            throw new SqlException(SqlState.SYNTAX_ERROR, "invalid argument in connection options: " + argument)
                    .withHint("Use -c name=value.");
        }
        return Map.entry(argument.substring(2, separator).replace('-', '_'), argument.substring(separator + 1));
    }
}
