package io.lockstep.sql.function;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Iterators;
import io.lockstep.runtime.work.WorkMeter;
import io.lockstep.sql.type.Jsonb;
import io.lockstep.sql.type.ValueCosts;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** The operator {@code @>} of jsonb. It keeps a stack of its own, because a thread's does not hold the deepest legal value. */
final class JsonContainment {
    private static final long UNITS_PER_COMPARISON = 50;

    /** The AND or OR of operands that are created on demand. Without operands it is a constant. */
    private record Condition(boolean isConjunction, Iterator<Condition> operands) {
        static Condition ofConstant(boolean value) {
            return new Condition(value, Collections.emptyIterator());
        }
    }

    private JsonContainment() {}

    static boolean containsNode(JsonNode whole, JsonNode part) {
        Deque<Condition> conditions = new ArrayDeque<>(List.of(createCondition(whole, part)));
        boolean result = conditions.getFirst().isConjunction();
        while (!conditions.isEmpty()) {
            Condition condition = conditions.getFirst();
            if (result == condition.isConjunction() && condition.operands().hasNext()) {
                conditions.push(condition.operands().next());
                result = conditions.getFirst().isConjunction();
            } else {
                conditions.pop();
            }
        }
        return result;
    }

    private static Condition createCondition(JsonNode whole, JsonNode part) {
        WorkMeter.chargeWork(
                UNITS_PER_COMPARISON + (part.isTextual() ? part.textValue().length() : 0));
        if (part.isObject() && whole.isObject()) {
            return new Condition(
                    true,
                    Iterators.transform(
                            part.properties().iterator(),
                            property -> createCondition(whole.path(property.getKey()), property.getValue())));
        }
        return part.isArray() && whole.isArray()
                ? createArrayCondition(whole, part)
                : Condition.ofConstant(part.isValueNode() && Jsonb.areEqual(whole, part));
    }

    /** Looks scalars up in a set. Containment of containers has no order, so each is compared with every candidate. */
    private static Condition createArrayCondition(JsonNode whole, JsonNode part) {
        Set<JsonNode> scalars = new TreeSet<>(JsonContainment::compareScalars);
        List<JsonNode> containers = new ArrayList<>();
        ValueCosts.chargeSortedSet(part.size());
        WorkMeter.chargeWork(whole.size());
        part.forEach(element -> (element.isValueNode() ? scalars : containers).add(element));
        whole.valueStream().filter(JsonNode::isValueNode).forEach(scalars::remove);
        if (!scalars.isEmpty()) {
            return Condition.ofConstant(false);
        }
        return new Condition(
                true,
                Iterators.transform(
                        containers.iterator(),
                        element -> new Condition(
                                false,
                                Iterators.transform(
                                        whole.elements(), candidate -> createCondition(candidate, element)))));
    }

    private static int compareScalars(JsonNode left, JsonNode right) {
        if (left.getNodeType() != right.getNodeType()) {
            return left.getNodeType().compareTo(right.getNodeType());
        }
        return left.isNumber()
                ? ValueCosts.compareMetered(left.decimalValue(), right.decimalValue())
                : ValueCosts.compareMetered(left.asText(), right.asText());
    }
}
