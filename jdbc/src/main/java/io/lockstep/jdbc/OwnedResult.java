package io.lockstep.jdbc;

import com.google.common.reflect.AbstractInvocationHandler;
import com.google.common.reflect.Reflection;
import java.lang.reflect.Method;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import org.jspecify.annotations.Nullable;
import org.postgresql.copy.CopyIn;

/**
 * Wraps a result set, a {@code COPY} or the metadata, so that it leads back to this driver's objects, which send the token, and not
 * pgjdbc's.
 */
final class OwnedResult extends AbstractInvocationHandler {
    private final Object target;
    private final Connection connection;
    private final @Nullable Statement statement;

    private OwnedResult(Object target, Connection connection, @Nullable Statement statement) {
        this.target = target;
        this.connection = connection;
        this.statement = statement;
    }

    /** Returns any other {@code result} unchanged. As JDBC allows, the result sets of the metadata have no statement. */
    static Object wrap(Object result, Connection connection, @Nullable Statement statement) {
        if (result instanceof ResultSet) {
            return Reflection.newProxy(ResultSet.class, new OwnedResult(result, connection, statement));
        }
        if (result instanceof CopyIn) {
            return Reflection.newProxy(CopyIn.class, new OwnedResult(result, connection, null));
        }
        return result instanceof DatabaseMetaData
                ? Reflection.newProxy(DatabaseMetaData.class, new OwnedResult(result, connection, null))
                : result;
    }

    @Override
    protected @Nullable Object handleInvocation(Object proxy, Method method, @Nullable Object[] arguments)
            throws SQLException {
        var call = new Invocation(method, arguments);
        // Also for the calls that are answered below, because pgjdbc checks that the target is open.
        Object result = applyCall(call);
        Class<?> resultType = method.getReturnType();
        if (resultType == Statement.class) {
            return statement;
        }
        if (resultType == Connection.class) {
            return connection;
        }
        if (call.isUnwrappingTo(proxy)) {
            return proxy;
        }
        return resultType == ResultSet.class ? wrap(result, connection, null) : result;
    }

    /** {@code updateRow} and {@code endCopy} commit, and a write with an unknown outcome could follow the connection's later ones. */
    private Object applyCall(Invocation call) throws SQLException {
        try {
            return call.applyTo(target);
        } catch (SQLException failure) {
            if (NodeConnections.isOutcomeUnknown(failure)) {
                connection.close();
            }
            throw failure;
        }
    }
}
