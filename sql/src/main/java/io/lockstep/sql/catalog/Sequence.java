package io.lockstep.sql.catalog;

import com.google.common.math.LongMath;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.type.SqlType;
import java.math.BigInteger;
import org.jspecify.annotations.Nullable;

/**
 * A sequence's definition. Its counter is not part of the catalog.
 *
 * @param ownerTableId the table with whose column {@code ownerColumn} this sequence is dropped, or 0
 * @param cacheSize the option CACHE, or 0 for a sequence of an earlier release
 * @param restartCounterId the counter that the last restart has given it, or 0. A rollback returns to the previous counter
 */
public record Sequence(
        int id,
        String name,
        SqlType type,
        long start,
        long increment,
        long minValue,
        long maxValue,
        int ownerTableId,
        int ownerColumn,
        long cacheSize,
        int restartCounterId)
        implements CatalogObject {
    /** Returns whether a value is later than all that were returned before its request began. Otherwise nodes reserve ranges. */
    public boolean isOrdered() {
        return cacheSize == 1;
    }

    /** Returns the key under which the controller counts the generated values. */
    public int getCounterId() {
        return restartCounterId == 0 ? id : restartCounterId;
    }

    Sequence withCounter(int counterId) {
        return new Sequence(
                id, name, type, start, increment, minValue, maxValue, ownerTableId, ownerColumn, cacheSize, counterId);
    }

    public Sequence withOwner(int tableId, int column) {
        return new Sequence(
                id, name, type, start, increment, minValue, maxValue, tableId, column, cacheSize, restartCounterId);
    }

    public Sequence withCacheSize(long newCacheSize) {
        return new Sequence(
                id,
                name,
                type,
                start,
                increment,
                minValue,
                maxValue,
                ownerTableId,
                ownerColumn,
                newCacheSize,
                restartCounterId);
    }

    /** Returns the value that the sequence generates after {@code callCount} earlier values. */
    public long getValue(long callCount) {
        BigInteger value = computeUnboundedValue(callCount);
        if (value.bitLength() >= Long.SIZE || value.longValue() < minValue || value.longValue() > maxValue) {
            throw new SqlException(
                    SqlState.SEQUENCE_GENERATOR_LIMIT_EXCEEDED,
                    "nextval: reached %s value of sequence \"%s\" (%d)"
                            .formatted(
                                    increment > 0 ? "maximum" : "minimum", name, increment > 0 ? maxValue : minValue));
        }
        return value.longValue();
    }

    /** Returns the last of {@code callCount} values, or null if there is none. */
    public @Nullable Long findLastValue(long callCount) {
        return callCount == 0 ? null : getClampedValue(LongMath.saturatedSubtract(callCount, 1));
    }

    /** Like {@link #getValue}, but returns the bound that the value exceeds. */
    public long getClampedValue(long callCount) {
        return computeUnboundedValue(callCount)
                .max(BigInteger.valueOf(minValue))
                .min(BigInteger.valueOf(maxValue))
                .longValue();
    }

    private BigInteger computeUnboundedValue(long callCount) {
        return BigInteger.valueOf(callCount)
                .multiply(BigInteger.valueOf(increment))
                .add(BigInteger.valueOf(start));
    }

    /** Inverts {@link #getValue} for {@code setval}. */
    public long computeCallCount(long value) {
        BigInteger[] quotientAndRemainder = BigInteger.valueOf(value)
                .subtract(BigInteger.valueOf(start))
                .divideAndRemainder(BigInteger.valueOf(increment));
        long remainder = quotientAndRemainder[1].longValue();
        if (remainder != 0) {
            throw SqlException.unsupported("setval to a value other than START plus a multiple of INCREMENT")
                    .withHint("The next such value is " + (value - Math.ceilMod(remainder, increment)) + ".");
        }
        if (quotientAndRemainder[0].bitLength() >= Long.SIZE) {
            throw SqlException.unsupported("setval to a value that is 2^63 or more increments from START");
        }
        return quotientAndRemainder[0].longValue();
    }

    /** Returns how many values the sequence generates from {@code start} on, or {@link Long#MAX_VALUE} if more. */
    public long countValues() {
        return BigInteger.valueOf(increment > 0 ? maxValue : minValue)
                .subtract(BigInteger.valueOf(start))
                .divide(BigInteger.valueOf(increment))
                .add(BigInteger.ONE)
                .min(BigInteger.valueOf(Long.MAX_VALUE))
                .longValue();
    }

    /** Rounds {@code value} toward {@code start}, to a value that the sequence can generate. */
    public long roundToGeneratedValue(long value) {
        BigInteger distance = BigInteger.valueOf(value).subtract(BigInteger.valueOf(start));
        return value - distance.remainder(BigInteger.valueOf(increment)).longValue();
    }

    /** Returns the largest value of the integer type {@code type}. Its complement is the smallest. */
    public static long getTypeMaximum(SqlType type) {
        return Long.MAX_VALUE >> (Long.SIZE - Byte.SIZE * type.length());
    }

    /** Changes the type, and the bounds that were those of the old type. */
    public Sequence withType(SqlType newType) {
        long newMinValue = minValue == ~getTypeMaximum(type) ? ~getTypeMaximum(newType) : minValue;
        long newMaxValue = maxValue == getTypeMaximum(type) ? getTypeMaximum(newType) : maxValue;
        return new Sequence(
                id,
                name,
                newType,
                start,
                increment,
                newMinValue,
                newMaxValue,
                ownerTableId,
                ownerColumn,
                cacheSize,
                restartCounterId);
    }

    Sequence withIdentity(int newId, String newName, int newOwnerTableId) {
        return new Sequence(
                newId,
                newName,
                type,
                start,
                increment,
                minValue,
                maxValue,
                newOwnerTableId,
                ownerColumn,
                cacheSize,
                restartCounterId);
    }
}
