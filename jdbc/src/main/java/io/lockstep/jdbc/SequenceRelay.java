package io.lockstep.jdbc;

import com.google.common.base.Joiner;
import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import com.google.common.net.HostAndPort;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.regex.Pattern;

/** Keeps {@code currval} and {@code lastval} right across the server sessions behind one JDBC connection. */
final class SequenceRelay {
    private static final String PARAMETER_NAME = "lockstep.sequence_values";

    /** Includes setval, whose effect would go unnoticed on a session that still has the same value. */
    private static final Pattern READS_VALUES = Pattern.compile("currval|lastval|setval", Pattern.CASE_INSENSITIVE);

    /** The latest comes last. */
    private final Map<String, String> valuesById = new LinkedHashMap<>();

    /** What the session on each node had after its last statement. */
    private final Map<HostAndPort, String> knownTexts = new HashMap<>();

    private String mergedText = "";

    /** Sends the values if {@code sql} may read them. It is empty for a batch of plain statements. */
    void sendValues(NodeConnection node, String sql) throws SQLException {
        if (!mergedText.equals(knownTexts.getOrDefault(node.address, ""))
                && (sql.isEmpty() || READS_VALUES.matcher(sql).find())) {
            node.setParameter(PARAMETER_NAME, mergedText);
            knownTexts.put(node.address, mergedText);
        }
    }

    /** Takes over the values that the last statement on {@code node} has changed. */
    void collectValues(NodeConnection node) {
        String text = Strings.nullToEmpty(node.connection.getParameterStatus(PARAMETER_NAME));
        String knownText = Strings.nullToEmpty(knownTexts.put(node.address, text));
        if (text.equals(knownText)) {
            return;
        }
        if (text.isEmpty()) {
            valuesById.clear(); // DISCARD ALL
        }
        Map<String, String> knownValues = parseValues(knownText);
        parseValues(text).forEach((id, value) -> {
            if (!value.equals(knownValues.get(id))) {
                valuesById.remove(id);
                valuesById.put(id, value);
            }
        });
        mergedText = Joiner.on(',').withKeyValueSeparator('=').join(valuesById);
    }

    void forgetSession(NodeConnection node) {
        knownTexts.remove(node.address);
    }

    private static Map<String, String> parseValues(String text) {
        return Splitter.on(',').omitEmptyStrings().withKeyValueSeparator('=').split(text);
    }
}
