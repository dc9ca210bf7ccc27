package io.lockstep.jdbc;

import com.google.common.base.Throwables;
import com.google.common.primitives.Primitives;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.math.BigDecimal;
import java.sql.SQLException;
import java.time.temporal.Temporal;
import java.util.Arrays;
import java.util.Calendar;
import java.util.Date;
import java.util.List;
import java.util.UUID;

/** A JDBC call that can be repeated on the connection or statement of another node. */
record Invocation(Method method, Object[] arguments) {

    private static final List<Class<?>> STABLE_TYPES = List.of(
            String.class,
            BigDecimal.class,
            UUID.class,
            Temporal.class,
            Enum.class,
            byte[].class,
            Date.class,
            Calendar.class);

    String getName() {
        return method.getName();
    }

    /** Copies the arguments that an application may reuse after the call: byte arrays, dates and calendars. */
    @SuppressWarnings("JavaUtilDate") // JDBC's Timestamp, Date and Time extend it.
    Invocation copyArguments() {
        Object[] copies = arguments.clone();
        for (int i = 0; i < copies.length; i++) {
            if (copies[i] instanceof byte[] bytes) {
                copies[i] = bytes.clone();
            } else if (copies[i] instanceof Date date) {
                copies[i] = date.clone();
            } else if (copies[i] instanceof Calendar calendar) {
                copies[i] = calendar.clone();
            }
        }
        return new Invocation(method, copies);
    }

    /** Returns whether each argument is immutable, or of a type that {@link #copyArguments} copies. */
    boolean hasStableArguments() {
        return Arrays.stream(arguments)
                .allMatch(value -> value == null
                        || Primitives.isWrapperType(value.getClass())
                        || STABLE_TYPES.stream().anyMatch(type -> type.isInstance(value)));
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
}
