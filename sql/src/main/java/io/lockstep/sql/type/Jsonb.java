package io.lockstep.sql.type;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.google.common.base.Utf8;
import io.lockstep.runtime.work.WorkMeter;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Parses JSON and prints jsonb's canonical text: keys without duplicates, ordered by length and then by bytes. */
public final class Jsonb {
    private static final JsonMapper MAPPER = createMapper(JsonbLimits.MAX_DEPTH, JsonbLimits.MAX_KEY_LENGTH);
    private static final JsonMapper UNLIMITED_MAPPER = createMapper(Integer.MAX_VALUE, Integer.MAX_VALUE);
    private static final Comparator<String> KEY_ORDER =
            Comparator.<String>comparingInt(Utf8::encodedLength).thenComparing(Values::compareText);

    private static final long UNITS_PER_CHARACTER = 10;
    private static final long BYTES_PER_NODE = 56;

    private Jsonb() {}

    private static JsonMapper createMapper(int maxDepth, int maxKeyLength) {
        return JsonMapper.builder(JsonFactory.builder()
                        .enable(StreamReadFeature.USE_FAST_BIG_NUMBER_PARSER)
                        .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
                        .streamReadConstraints(StreamReadConstraints.builder()
                                .maxNestingDepth(maxDepth)
                                .maxNameLength(maxKeyLength)
                                .maxStringLength(Values.MAX_TEXT_LENGTH)
                                .maxNumberLength(Numerics.MAX_INTEGER_DIGITS)
                                .build())
                        .build())
                .enable(
                        DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS,
                        DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
                .disable(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
                .build();
    }

    public static JsonNode parse(String text) {
        return readTree(text, MAPPER);
    }

    /** Also reads the values beyond {@link JsonbLimits} that earlier releases stored. Check the tree before recursing over it. */
    public static JsonNode parseStored(String text) {
        return readTree(text, UNLIMITED_MAPPER);
    }

    private static JsonNode readTree(String text, JsonMapper mapper) {
        chargeDocument(text);
        String problem = "The input is empty.";
        try {
            JsonNode node = mapper.readTree(text);
            if (!node.isMissingNode()) {
                return node;
            }
        } catch (JsonProcessingException e) {
            problem = e.getOriginalMessage();
        } catch (NumberFormatException _) {
            throw Numerics.createOverflowError();
        }
        throw createSyntaxError(problem);
    }

    /** Charges the parser's buffers and the tree, which has at most one node or key for each punctuation mark. */
    private static void chargeDocument(String text) {
        WorkMeter.chargeWork(UNITS_PER_CHARACTER * text.length());
        long treeBytes = Values.estimateValueBytes(text);
        int longestRun = 0;
        int runStart = 0;
        boolean isInString = false;
        for (int index = 0; index < text.length(); index++) {
            char character = text.charAt(index);
            if (character == '"') {
                isInString = !isInString;
                longestRun = Math.max(longestRun, isInString ? 0 : index - runStart);
                runStart = index;
            } else if (isInString) {
                index += character == '\\' ? 1 : 0;
            } else if (character == ',' || character == ':') {
                treeBytes += BYTES_PER_NODE;
            } else if (character == '[' || character == '{') {
                treeBytes += 2 * BYTES_PER_NODE;
            }
        }
        WorkMeter.chargeMemory(treeBytes);
        WorkMeter.chargeTemporaryMemory(3L * Math.max(longestRun, isInString ? text.length() - runStart : 0));
    }

    /** Compares structurally, and numbers by value. */
    public static boolean areEqual(JsonNode left, JsonNode right) {
        Deque<Map.Entry<JsonNode, JsonNode>> pairs = new ArrayDeque<>(List.of(Map.entry(left, right)));
        while (!pairs.isEmpty()) {
            JsonNode first = pairs.getFirst().getKey();
            JsonNode second = pairs.pop().getValue();
            if (first.getNodeType() != second.getNodeType() || first.size() != second.size()) {
                return false;
            }
            if (first.isObject()) {
                first.forEachEntry((key, value) -> pairs.push(Map.entry(value, second.path(key))));
            } else if (first.isArray()) {
                for (int i = 0; i < first.size(); i++) {
                    pairs.push(Map.entry(first.get(i), second.get(i)));
                }
            } else if (first.isNumber()
                    ? first.decimalValue().compareTo(second.decimalValue()) != 0
                    : !first.equals(second)) {
                return false;
            }
        }
        return true;
    }

    /** Returns the array of the jsonb texts {@code elements}, in which an SQL null becomes a JSON null. */
    public static String formatArray(List<?> elements) {
        TextBuilder output = new TextBuilder().append('[');
        elements.forEach(
                element -> output.append(output.length() == 1 ? "" : ", ").append(Objects.toString(element)));
        return output.append(']').build();
    }

    public static String format(JsonNode node) {
        TextBuilder output = new TextBuilder();
        appendNode(output, node);
        return output.build();
    }

    private static void appendNode(TextBuilder output, JsonNode node) {
        switch (node.getNodeType()) {
            case OBJECT -> appendObject(output, node);
            case ARRAY -> {
                output.append('[');
                for (int i = 0; i < node.size(); i++) {
                    appendNode(output.append(i == 0 ? "" : ", "), node.get(i));
                }
                output.append(']');
            }
            case STRING -> appendString(output, checkString(node.textValue()));
            case NUMBER -> output.append(Numerics.normalize(node.decimalValue()).toPlainString());
            default -> output.append(node.asText());
        }
        Values.checkLength(output.length());
    }

    private static void appendObject(TextBuilder output, JsonNode object) {
        List<String> keys = object.properties().stream()
                .map(property -> checkString(property.getKey()))
                .sorted(KEY_ORDER)
                .toList();
        output.append('{');
        for (int i = 0; i < keys.size(); i++) {
            appendString(output.append(i == 0 ? "" : ", "), keys.get(i));
            appendNode(output.append(": "), object.get(keys.get(i)));
        }
        output.append('}');
    }

    private static String checkString(String text) {
        if (text.indexOf('\0') >= 0) {
            throw new SqlException(SqlState.UNTRANSLATABLE_CHARACTER, "unsupported Unicode escape sequence")
                    .withDetail("U+0000 cannot be converted to text.");
        }
        if (text.codePoints().anyMatch(codePoint -> Character.getType(codePoint) == Character.SURROGATE)) {
            throw createSyntaxError("A Unicode surrogate is unpaired.");
        }
        return text;
    }

    private static void appendString(TextBuilder output, String text) {
        output.append('"');
        for (int i = 0; i < text.length(); i++) {
            char character = text.charAt(i);
            int escapeIndex = "\"\\\b\f\n\r\t".indexOf(character);
            if (escapeIndex >= 0) {
                output.append('\\').append("\"\\bfnrt".charAt(escapeIndex));
            } else if (character < ' ') {
                output.append("\\u").append(HexFormat.of().toHexDigits(character));
            } else {
                output.append(character);
            }
        }
        output.append('"');
    }

    private static SqlException createSyntaxError(String detail) {
        return new SqlException(SqlState.INVALID_TEXT_REPRESENTATION, "invalid input syntax for type json")
                .withDetail(detail);
    }
}
