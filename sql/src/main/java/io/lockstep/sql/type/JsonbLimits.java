package io.lockstep.sql.type;

import com.fasterxml.jackson.databind.JsonNode;
import io.lockstep.runtime.work.WorkMeter;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;

/** The limits of JSON input, and the checks that keep functions from producing values beyond them. */
public final class JsonbLimits {
    static final int MAX_DEPTH = 1000;
    static final int MAX_KEY_LENGTH = 50_000;

    private JsonbLimits() {}

    public static void checkTree(JsonNode root) {
        checkNode(root, 1);
    }

    /** Checks the depth of the valid text {@code json}, and returns it. */
    public static String checkDepth(String json) {
        WorkMeter.chargeWork(json.length());
        int depth = 0;
        boolean isInString = false;
        for (int index = 0; index < json.length(); index++) {
            char character = json.charAt(index);
            if (character == '"') {
                isInString = !isInString;
            } else if (isInString) {
                index += character == '\\' ? 1 : 0;
            } else if (character == '[' || character == '{') {
                checkLimit(++depth, MAX_DEPTH, "levels of nesting");
            } else if (character == ']' || character == '}') {
                depth--;
            }
        }
        return json;
    }

    private static void checkNode(JsonNode node, int depth) {
        if (node.isContainerNode()) {
            checkLimit(depth, MAX_DEPTH, "levels of nesting");
            node.fieldNames().forEachRemaining(key -> checkLimit(key.length(), MAX_KEY_LENGTH, "characters in a key"));
            for (JsonNode child : node) {
                checkNode(child, depth + 1);
            }
        }
    }

    private static void checkLimit(int count, int limit, String unit) {
        if (count > limit) {
            throw new SqlException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED, "a jsonb value exceeds the limit of " + limit + " " + unit);
        }
    }
}
