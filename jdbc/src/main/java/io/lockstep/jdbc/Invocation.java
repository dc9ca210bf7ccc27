package io.lockstep.jdbc;

import com.google.common.base.Throwables;
import com.google.common.primitives.Primitives;
import com.google.common.reflect.Reflection;
import java.lang.reflect.Array;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.sql.SQLException;
import java.time.temporal.Temporal;
import java.util.Calendar;
import java.util.Date;
import java.util.List;
import java.util.Properties;
import java.util.UUID;
import org.postgresql.jdbc.PgArray;
import org.postgresql.util.PGobject;

/** A JDBC call that can be repeated on the connection or statement of another node. */
record Invocation(Method method, Object[] arguments) {

    private static final List<Class<?>> IMMUTABLE_TYPES =
            List.of(String.class, BigDecimal.class, BigInteger.class, UUID.class, Temporal.class, Enum.class);

    private static final int OVERHEAD_BYTES = 64;

    long estimateBytes() {
        long byteCount = OVERHEAD_BYTES;
        for (Object value : arguments) {
            if (value instanceof String text) {
                byteCount += text.length();
            } else if (value != null && value.getClass().isArray()) {
                byteCount += Array.getLength(value) * (value instanceof byte[] ? 1L : Long.BYTES);
            }
        }
        return byteCount;
    }

    String getName() {
        return method.getName();
    }

    /** Returns whether this is a call of {@code unwrap} for an interface that {@code wrapper} implements itself. */
    boolean isUnwrappingTo(Object wrapper) {
        return getName().equals("unwrap") && arguments[0] instanceof Class<?> type && type.isInstance(wrapper);
    }

    /** Copies the arguments that an application may change or free after the call, as far as their types allow. */
    @SuppressWarnings("JavaUtilDate") // JDBC's Timestamp, Date and Time extend it.
    Invocation copyArguments() throws SQLException {
        Object[] copies = arguments.clone();
        for (int i = 0; i < copies.length; i++) {
            if (copies[i] instanceof Date date) {
                copies[i] = date.clone();
            } else if (copies[i] instanceof Calendar calendar) {
                copies[i] = calendar.clone();
            } else if (copies[i] instanceof Properties properties) {
                copies[i] = properties.clone();
            } else if (copies[i] instanceof PgArray array) {
                copies[i] = copySqlArray(array);
            } else if (copies[i] instanceof PGobject object && object.getClass() == PGobject.class) {
                var copy = new PGobject();
                copy.setType(object.getType());
                copy.setValue(object.getValue());
                copies[i] = copy;
            } else if (copies[i] != null && isArrayOfImmutables(copies[i].getClass())) {
                int length = Array.getLength(arguments[i]);
                copies[i] = Array.newInstance(arguments[i].getClass().getComponentType(), length);
                System.arraycopy(arguments[i], 0, copies[i], 0, length);
            }
        }
        return new Invocation(method, copies);
    }

    /** Returns whether each argument is immutable, or of a type that {@link #copyArguments} copies. */
    boolean hasStableArguments() {
        for (Object value : arguments) {
            if (value != null && !isImmutable(value.getClass()) && !isCopied(value.getClass())) {
                return false;
            }
        }
        return true;
    }

    Object applyTo(Object target) throws SQLException {
        try {
            return method.invoke(target, arguments);
        } catch (InvocationTargetException failure) {
            Throwables.throwIfInstanceOf(failure.getTargetException(), SQLException.class);
            Throwables.throwIfUnchecked(failure.getTargetException());
            throw new SQLException(failure);
        } catch (IllegalAccessException failure) {
            throw new SQLException("cannot call " + method, failure);
        }
    }

    private static boolean isImmutable(Class<?> type) {
        return Primitives.unwrap(type).isPrimitive()
                || IMMUTABLE_TYPES.stream().anyMatch(immutable -> immutable.isAssignableFrom(type));
    }

    private static boolean isArrayOfImmutables(Class<?> type) {
        return type.isArray() && isImmutable(type.getComponentType());
    }

    private static boolean isCopied(Class<?> type) {
        return type == PGobject.class
                || type == PgArray.class
                || isArrayOfImmutables(type)
                || Date.class.isAssignableFrom(type)
                || Calendar.class.isAssignableFrom(type);
    }

    /** Of an array from another driver, pgjdbc reads only the element type and the text. */
    private static java.sql.Array copySqlArray(PgArray array) throws SQLException {
        String elementType = array.getBaseTypeName();
        String text = array.toString();
        return Reflection.newProxy(java.sql.Array.class, (proxy, called, ignored) -> switch (called.getName()) {
            case "getBaseTypeName" -> elementType;
            case "toString" -> text;
            default -> throw new UnsupportedOperationException(called.getName());
        });
    }
}
