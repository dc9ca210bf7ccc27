package io.lockstep.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.postgresql.copy.CopyIn;

class OwnedResultTest {
    @ParameterizedTest
    @CsvSource({"08007, 2", "23505, 0"})
    void onlyAnUnknownOutcomeClosesTheConnection(String sqlState, int expectedCloseCount) {
        List<String> connectionCalls = new ArrayList<>();
        Connection connection = Reflection.newProxy(
                Connection.class, (proxy, method, arguments) -> connectionCalls.add(method.getName()));
        SQLException failure = new SQLException("the write has failed", sqlState);
        ResultSet rows = (ResultSet) OwnedResult.wrap(createFailingProxy(ResultSet.class, failure), connection, null);
        CopyIn copy = (CopyIn) OwnedResult.wrap(createFailingProxy(CopyIn.class, failure), connection, null);

        assertThatThrownBy(rows::updateRow).isSameAs(failure);
        assertThatThrownBy(copy::endCopy).isSameAs(failure);
        assertThat(connectionCalls).hasSize(expectedCloseCount).allMatch("close"::equals);
    }

    private static <T> T createFailingProxy(Class<T> type, SQLException failure) {
        return Reflection.newProxy(type, (proxy, method, arguments) -> {
            throw failure;
        });
    }
}
