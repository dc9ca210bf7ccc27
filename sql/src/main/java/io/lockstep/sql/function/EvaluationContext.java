package io.lockstep.sql.function;

import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Everything but the input row that an expression can depend on. The defaults serve deterministic expressions. */
public interface EvaluationContext {
    /** The context of deterministic expressions without parameters. */
    EvaluationContext EMPTY = new EvaluationContext() {};

    /** Returns the value of {@code $(index + 1)}. */
    default @Nullable Object getParameter(int index) {
        throw new SqlException(SqlState.UNDEFINED_PARAMETER, "there is no parameter $" + (index + 1));
    }

    /** Returns null if the context does not belong to one execution. */
    default @Nullable InvariantValues getInvariantValues() {
        return null;
    }

    /** Returns {@code now()} as a timestamptz value: microseconds since 2000-01-01 UTC. */
    default long getTransactionTimestamp() {
        throw SqlException.unsupported("reading the clock in this context");
    }

    default RandomGenerator getRandom() {
        throw SqlException.unsupported("generating a random value in this context");
    }

    /** Returns a generator whose values cannot be predicted from earlier ones. It is slower than {@link #getRandom}. */
    default RandomGenerator getSecretRandom() {
        throw SqlException.unsupported("generating a UUID in this context");
    }

    default ZoneId getTimeZone() {
        return ZoneOffset.UTC;
    }

    /** Returns the schemas in which binding looks for an unqualified name, or null for a stored definition. */
    default @Nullable List<String> getSearchPath() {
        return null;
    }

    /** Is called before an interrupted evaluation is repeated. Throws if that would repeat a side effect. */
    default void prepareReevaluation() {}

    /** Returns whether evaluation is known to be too costly for an event loop. */
    default boolean isCostly() {
        return false;
    }

    /** Evaluates a function of {@code SessionFunctions}, which needs the session or the catalog. */
    default @Nullable Object callSessionFunction(String name, Object[] arguments) {
        throw SqlException.unsupported("function " + name + " in this context");
    }
}
