package io.lockstep.sql.function;

import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The part of a statement's context that travels with expressions that another node evaluates.
 *
 * @param timeZoneId null if the expressions depend on neither the time zone nor {@code transactionTimestamp}
 */
public record PortableContext(
        @Nullable Object[] parameters,
        long transactionTimestamp,
        @Nullable String timeZoneId) implements EvaluationContext {
    /** The context of deterministic expressions without parameters. */
    public static final PortableContext NONE = new PortableContext(new Object[0], 0, null);

    /** Copies {@code source}. Without {@code needsClock}, executions with equal parameters get equal contexts. */
    public static PortableContext capture(EvaluationContext source, Object[] parameters, boolean needsClock) {
        return needsClock
                ? new PortableContext(
                        parameters,
                        source.getTransactionTimestamp(),
                        source.getTimeZone().getId())
                : new PortableContext(parameters, 0, null);
    }

    /** Returns an equivalent context for the rows of one execution. */
    public EvaluationContext startExecution() {
        return parameters.length == 0 ? this : new ExecutionContext(this, new InvariantValues());
    }

    private record ExecutionContext(PortableContext source, InvariantValues values) implements EvaluationContext {
        @Override
        public InvariantValues getInvariantValues() {
            return values;
        }

        @Override
        public @Nullable Object getParameter(int index) {
            return source.getParameter(index);
        }

        @Override
        public long getTransactionTimestamp() {
            return source.getTransactionTimestamp();
        }

        @Override
        public ZoneId getTimeZone() {
            return source.getTimeZone();
        }
    }

    @Override
    public @Nullable Object getParameter(int index) {
        return parameters[index];
    }

    @Override
    public long getTransactionTimestamp() {
        return transactionTimestamp;
    }

    @Override
    public ZoneId getTimeZone() {
        return timeZoneId == null ? ZoneOffset.UTC : ZoneId.of(timeZoneId);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof PortableContext context
                && transactionTimestamp == context.transactionTimestamp
                && Objects.equals(timeZoneId, context.timeZoneId)
                && Arrays.deepEquals(parameters, context.parameters);
    }

    @Override
    public int hashCode() {
        return Arrays.deepHashCode(parameters);
    }
}
