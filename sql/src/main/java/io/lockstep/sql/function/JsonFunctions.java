package io.lockstep.sql.function;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import io.lockstep.runtime.work.WorkMeter;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.type.Jsonb;
import io.lockstep.sql.type.JsonbLimits;
import io.lockstep.sql.type.SqlType;
import io.lockstep.sql.type.TextFormat;
import io.lockstep.sql.type.TypeKind;
import io.lockstep.sql.type.ValueCosts;
import java.math.BigDecimal;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The operators and functions of jsonb. */
final class JsonFunctions {
    private static final JsonNodeFactory NODES = JsonNodeFactory.instance;

    private static final long UNITS_PER_CONVERSION = 1000;

    /** Whether these are the implementations of {@link ScalarFunction#CORRECTED_REVISION}. */
    private final boolean limitsResults;

    private JsonFunctions(int revision) {
        limitsResults = revision >= ScalarFunction.CORRECTED_REVISION;
    }

    static void define(FunctionDefinitions functions) {
        new JsonFunctions(functions.getRevision()).addOverloads(functions);
    }

    private JsonNode parse(String json) {
        return limitsResults ? Jsonb.parseStored(json) : Jsonb.parse(json);
    }

    private String format(JsonNode node) {
        if (limitsResults) {
            JsonbLimits.checkTree(node);
        }
        return Jsonb.format(node);
    }

    private String formatArray(List<?> elements) {
        String json = Jsonb.formatArray(elements);
        return limitsResults ? JsonbLimits.checkDepth(json) : json;
    }

    private void addOverloads(FunctionDefinitions functions) {
        defineAccessor(functions, "->", "text", (JsonNode node, String key) -> node.path(key));
        defineAccessor(
                functions,
                "->",
                "int4",
                (JsonNode node, Long index) ->
                        getElement(node.isValueNode() ? wrapInArray(node) : node, index.intValue()));
        defineAccessor(functions, "#>", "text[]", JsonFunctions::followPath);
        functions.addBinary("@>(jsonb, jsonb): bool", this::containsDocument);
        functions.addBinary("<@(jsonb, jsonb): bool", (String part, String whole) -> containsDocument(whole, part));
        functions.addBinary("? jsonb_exists(jsonb, text): bool", (String json, String key) -> hasKey(parse(json), key));
        functions.addBinary(
                "?|(jsonb, text[]): bool",
                (String json, List<String> keys) -> testKeys(json, keys).contains(true));
        functions.addBinary(
                "?&(jsonb, text[]): bool",
                (String json, List<String> keys) -> !testKeys(json, keys).contains(false));
        functions.addBinary(
                "||(jsonb, jsonb): jsonb",
                (String left, String right) -> format(concatenateNodes(parse(left), parse(right))));
        functions.addBinary("-(jsonb, text): jsonb", (String json, String key) -> format(removeKey(parse(json), key)));
        functions.addUnary("lockstep.stored_jsonb(jsonb): jsonb", (String json) -> json);
        functions.addUnary("jsonb_typeof(jsonb): text", (String json) -> getTypeName(parse(json)));
        functions.addUnary("jsonb_array_length(jsonb): int4", (String json) ->
                (long) parseContainer(json, "array").size());
        functions.addUnary(
                "jsonb_array_elements(jsonb): jsonb[]",
                (String json) -> parseContainer(json, "array")
                        .valueStream()
                        .map(this::format)
                        .toList());
        functions.addUnary(
                "jsonb_array_elements_text(jsonb): text[]",
                (String json) -> parseContainer(json, "array")
                        .valueStream()
                        .map(this::convertToText)
                        .toList());
        functions.addUnary(
                "jsonb_object_keys(jsonb): text[]",
                (String json) ->
                        ImmutableList.copyOf(parseContainer(json, "object").fieldNames()));
        functions.addUnary(
                "lockstep.jsonb_values(jsonb): jsonb[]",
                (String json) -> parseContainer(json, "object")
                        .valueStream()
                        .map(this::format)
                        .toList());
        functions.addUnary(
                "lockstep.jsonb_values_text(jsonb): text[]",
                (String json) -> parseContainer(json, "object")
                        .valueStream()
                        .map(this::convertToText)
                        .toList());
        functions.addUnary("jsonb_build_array(jsonb[]): jsonb", this::formatArray);
        functions.addUnary("jsonb_build_object(jsonb[]): jsonb", this::buildObject);
        functions.addImmutable("jsonb_build_array(): jsonb", _ -> "[]");
        functions.addImmutable("jsonb_build_object(): jsonb", _ -> "{}");
        functions.addImmutable("jsonb_set(jsonb, text[], jsonb): jsonb", values -> setPath(values, true));
        functions.addImmutable(
                "jsonb_set(jsonb, text[], jsonb, bool): jsonb", values -> setPath(values, (Boolean) values[3]));
        for (TypeKind kind : TypeKind.values()) {
            if (kind.arrayOid() != 0) {
                defineConversion(functions, kind.catalogName(), SqlType.of(kind));
                defineConversion(
                        functions, kind.catalogName() + "[]", SqlType.of(kind).arrayType());
            }
        }
    }

    /** Defines {@code symbol}, which returns jsonb, and its variant that returns text. */
    private <K> void defineAccessor(
            FunctionDefinitions functions, String symbol, String keyType, BiFunction<JsonNode, K, JsonNode> accessor) {
        functions.addBinary(symbol + "(jsonb, " + keyType + "): jsonb", (String json, K key) -> {
            JsonNode node = accessor.apply(parse(json), key);
            return node.isMissingNode() ? null : format(node);
        });
        functions.addBinary(
                symbol + ">(jsonb, " + keyType + "): text",
                (String json, K key) -> convertToText(accessor.apply(parse(json), key)));
    }

    private void defineConversion(FunctionDefinitions functions, String typeName, SqlType type) {
        functions.addStrict(
                "to_jsonb(" + typeName + "): jsonb",
                type.kind() == TypeKind.TIMESTAMPTZ ? Volatility.STABLE : Volatility.IMMUTABLE,
                (values, context) -> convertToJson(values[0], type, context.getTimeZone()));
    }

    private String convertToJson(@Nullable Object value, SqlType type, ZoneId zone) {
        if (value == null || value instanceof Boolean) {
            return String.valueOf(value);
        }
        if (type.category() == 'A') {
            return formatArray(
                    Lists.transform((List<?>) value, element -> convertToJson(element, type.elementType(), zone)));
        }
        WorkMeter.chargeWork(UNITS_PER_CONVERSION);
        String text = TextFormat.format(value, type, zone);
        return isUnquoted(value, type)
                ? (String) TextFormat.parse(text, SqlType.of(TypeKind.JSONB), zone)
                : format(createString(text, type));
    }

    /** Returns whether the text of {@code value} is a JSON number or document. */
    static boolean isUnquoted(Object value, SqlType type) {
        return type.isInteger()
                || value instanceof BigDecimal
                || (value instanceof Double number && Double.isFinite(number))
                || type.is(TypeKind.JSON)
                || type.is(TypeKind.JSONB);
    }

    static JsonNode createString(String text, SqlType type) {
        // JSON uses ISO 8601: a T before the time, and minutes in the offset.
        return NODES.textNode(
                type.category() == 'D'
                        ? text.replaceFirst(" (?=\\d)", "T").replaceFirst(":.*[+-]\\d\\d$", "$0:00")
                        : text);
    }

    private @Nullable String convertToText(JsonNode node) {
        return node.isMissingNode() || node.isNull() ? null : node.isTextual() ? node.textValue() : format(node);
    }

    static String getTypeName(JsonNode node) {
        return node.getNodeType().name().toLowerCase(Locale.ROOT);
    }

    private JsonNode parseContainer(String json, String expectedType) {
        JsonNode node = parse(json);
        if (!getTypeName(node).equals(expectedType)) {
            throw createTypeError(node, expectedType);
        }
        return node;
    }

    private static JsonNode getElement(JsonNode node, int index) {
        return node.path(index < 0 ? node.size() + index : index);
    }

    private static JsonNode followPath(JsonNode root, List<?> path) {
        JsonNode node = root;
        for (Object step : path) {
            if (!(step instanceof String key)) {
                return NODES.missingNode();
            }
            Integer index = Ints.tryParse(key);
            node = node.isArray() && index != null ? getElement(node, index) : node.path(key);
        }
        return node;
    }

    private boolean containsDocument(String whole, String part) {
        JsonNode wholeNode = parse(whole);
        JsonNode partNode = parse(part);
        return JsonContainment.containsNode(
                wholeNode, wholeNode.isArray() && partNode.isValueNode() ? wrapInArray(partNode) : partNode);
    }

    private List<Boolean> testKeys(String json, List<String> keys) {
        JsonNode node = parse(json);
        ValueCosts.chargeSortedSet(node.size());
        Set<String> elements = wrapInArray(node)
                .valueStream()
                .map(JsonNode::textValue)
                .filter(Objects::nonNull)
                .collect(Collectors.toSet());
        return keys.stream()
                .filter(Objects::nonNull)
                .map(key -> node.has(key) || elements.contains(key))
                .toList();
    }

    private static boolean hasKey(JsonNode node, String key) {
        return node.isObject()
                ? node.has(key)
                : wrapInArray(node).valueStream().anyMatch(element -> key.equals(element.textValue()));
    }

    private static JsonNode concatenateNodes(JsonNode left, JsonNode right) {
        if (left instanceof ObjectNode leftObject && right instanceof ObjectNode rightObject) {
            return leftObject.setAll(rightObject);
        }
        return wrapInArray(left).addAll(wrapInArray(right));
    }

    private static JsonNode removeKey(JsonNode node, String key) {
        return switch (node) {
            case ObjectNode object -> object.without(key);
            case ArrayNode array -> array.removeIf(element -> key.equals(element.textValue()));
            default -> throw createTypeError(node, "object or array");
        };
    }

    private String buildObject(List<?> arguments) {
        if (arguments.size() % 2 != 0) {
            throw new SqlException(
                    SqlState.INVALID_PARAMETER_VALUE, "jsonb_build_object needs an even number of arguments");
        }
        ObjectNode object = NODES.objectNode();
        for (int i = 0; i < arguments.size(); i += 2) {
            JsonNode key = parse(Objects.toString(arguments.get(i)));
            if (key.isNull() || key.isContainerNode()) {
                throw createTypeError(key, "string, number or boolean as a key");
            }
            object.set(convertToText(key), parse(Objects.toString(arguments.get(i + 1))));
        }
        return format(object);
    }

    private String setPath(Object[] arguments, boolean createsMissing) {
        JsonNode root = parse((String) arguments[0]);
        List<?> path = (List<?>) arguments[1];
        if (root.isValueNode()) {
            throw createTypeError(root, "object or array");
        }
        if (path.stream().anyMatch(Objects::isNull)) {
            throw new SqlException(SqlState.NULL_VALUE_NOT_ALLOWED, "a path element is null");
        }
        if (!path.isEmpty() && (createsMissing || !followPath(root, path).isMissingNode())) {
            setChild(followPath(root, path.subList(0, path.size() - 1)), (String) path.getLast(), parse((String)
                    arguments[2]));
        }
        return format(root);
    }

    private static void setChild(JsonNode parent, String key, JsonNode value) {
        if (parent instanceof ObjectNode object) {
            object.set(key, value);
        } else if (parent instanceof ArrayNode array) {
            int position = ((Long) TextFormat.parse(key, SqlType.INTEGER, ZoneOffset.UTC)).intValue();
            int index = position < 0 ? array.size() + position : position;
            array.remove(index);
            array.insert(index, value);
        }
    }

    private static ArrayNode wrapInArray(JsonNode node) {
        return node instanceof ArrayNode array ? array : NODES.arrayNode().add(node);
    }

    private static SqlException createTypeError(JsonNode node, String expectedType) {
        return new SqlException(
                SqlState.INVALID_PARAMETER_VALUE,
                "expected a jsonb " + expectedType + " but found " + getTypeName(node));
    }
}
