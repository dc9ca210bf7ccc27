package io.lockstep.sql.analyzer;

import com.google.common.collect.Sets;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.Expressions;
import io.lockstep.sql.function.EvaluationContext;
import io.lockstep.sql.type.TypeKind;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;

/**
 * Binds a stored definition again without changing its timestamp literals, or the zone that {@link ViewTimeZone} stored. Those were read in the time zone of a session,
 * which is not stored. So this searches for a zone that reproduces them.
 */
public final class TimeZoneSearch {
    /** No session has this offset, so a literal that depends on the zone has a value of its own here. */
    private static final Context PROBE = new Context(ZoneOffset.ofTotalSeconds(1));

    private static final int SECONDS_PER_OFFSET_STEP = 900;

    private record Context(ZoneId zone) implements EvaluationContext {
        @Override
        public ZoneId getTimeZone() {
            return zone;
        }
    }

    /** The definitions of one cluster usually come from sessions with one time zone. */
    private ZoneId lastZone = ZoneOffset.UTC;

    /** Returns a result of {@code binder} whose zone-dependent literals all occur in {@code stored}, or throws. */
    <T> T bindLike(T stored, Function<EvaluationContext, T> binder, Function<T, List<Expression>> listExpressions) {
        Function<T, List<Expression.Literal>> listLiterals =
                listExpressions.andThen(TimeZoneSearch::listTimestampLiterals);
        T probed = binder.apply(PROBE);
        List<Expression.Literal> probedLiterals = listLiterals.apply(probed);
        if (probedLiterals.isEmpty()) {
            return probed;
        }
        List<Expression.Literal> storedLiterals = listLiterals.apply(stored);
        Set<Expression.Literal> storedValues = Set.copyOf(storedLiterals);
        T reorderedMatch = null;
        T partialMatch = null;
        for (ZoneId zone : listZones()) {
            T bound = binder.apply(new Context(zone));
            List<Expression.Literal> literals = listLiterals.apply(bound);
            if (literals.equals(storedLiterals) || literals.equals(probedLiterals)) {
                lastZone = zone;
                return bound;
            }
            // An earlier optimizer may have moved or repeated the literals.
            Set<Expression.Literal> values = Set.copyOf(literals);
            if (reorderedMatch == null && values.equals(storedValues)) {
                reorderedMatch = bound;
            }
            // The literals that do not depend on the zone may have been given other types.
            if (partialMatch == null && storedValues.containsAll(Sets.difference(values, Set.copyOf(probedLiterals)))) {
                partialMatch = bound;
            }
        }
        if (reorderedMatch != null) {
            return reorderedMatch;
        }
        if (partialMatch == null) {
            throw new SqlException(SqlState.INVALID_DATETIME_FORMAT, "no time zone reproduces its timestamp literals");
        }
        return partialMatch;
    }

    /** Returns whether two bindings of one text read its timestamp literals alike. */
    public static boolean haveEqualTimestamps(Expression first, Expression second) {
        return Set.copyOf(listTimestampLiterals(List.of(first)))
                .equals(Set.copyOf(listTimestampLiterals(List.of(second))));
    }

    private List<ZoneId> listZones() {
        List<ZoneId> zones = new ArrayList<>(List.of(lastZone, ZoneOffset.UTC));
        for (int seconds = ZoneOffset.MIN.getTotalSeconds();
                seconds <= ZoneOffset.MAX.getTotalSeconds();
                seconds += SECONDS_PER_OFFSET_STEP) {
            zones.add(ZoneOffset.ofTotalSeconds(seconds));
        }
        ZoneId.getAvailableZoneIds().stream().sorted().map(ZoneId::of).forEach(zones::add);
        return zones;
    }

    private static List<Expression.Literal> listTimestampLiterals(List<Expression> expressions) {
        List<Expression.Literal> literals = new ArrayList<>();
        for (Expression expression : expressions) {
            Expressions.forEachNode(expression, node -> {
                if (node instanceof Expression.Literal literal
                        && literal.value() != null
                        && literal.type().kind() == TypeKind.TIMESTAMPTZ) {
                    literals.add(literal);
                }
                Expression.Literal zone = ViewTimeZone.findZone(node);
                if (zone != null) {
                    literals.add(zone);
                }
            });
        }
        return literals;
    }
}
