package io.lockstep.jdbc;

import com.google.common.base.Throwables;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.sql.SQLException;

/** A JDBC call that can be repeated on the connection or statement of another node. */
record Invocation(Method method, Object[] arguments) {

    String getName() {
        return method.getName();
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
