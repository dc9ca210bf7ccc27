package io.lockstep.testing.faults.workload;

import static io.lockstep.testing.faults.workload.SessionConnection.queryStrings;

import com.google.common.base.Splitter;
import io.lockstep.testing.faults.history.AdminStatement;
import io.lockstep.testing.faults.history.Call;
import io.lockstep.testing.faults.history.Query;
import io.lockstep.testing.faults.history.QueryResult;
import io.lockstep.testing.faults.history.Read;
import io.lockstep.testing.faults.history.Write;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/** Sends operations on one connection and appends each to the history. */
final class RecordingClient implements AutoCloseable {
    private final Recording recording;
    private final SessionConnection session;

    RecordingClient(Recording recording, Duration socketTimeout) {
        this.recording = recording;
        session = new SessionConnection(recording, socketTimeout);
    }

    SessionConnection session() {
        return session;
    }

    void selectRandomHost(Random random) {
        session.selectHost(random.nextInt(recording.url().hosts().size()));
    }

    Call sendWrite(Write.Mode mode, long accountId, long targetId) {
        long writeId = recording.allocateId();
        List<String> versions = new ArrayList<>();
        Call call = session.runAction(connection -> {
            for (String sql : listRoundTrips(mode, LedgerSchema.formatWrite(writeId, accountId, targetId))) {
                versions.addAll(queryStrings(connection, sql));
            }
        });
        List<String> position = new ArrayList<>();
        if (call.hasSucceeded() && mode != Write.Mode.ROLLED_BACK) {
            recording.setLastAcknowledgement(new Recording.Acknowledgement(writeId, accountId, session.getToken()));
            // If this fails, the write stays acknowledged, at an unknown position.
            session.runAction(connection -> position.addAll(Splitter.on(':')
                    .splitToList(queryStrings(connection, "SHOW lockstep.commit_position")
                            .getFirst())));
        }
        recording
                .history()
                .appendOperation(new Write(
                        call,
                        mode,
                        writeId,
                        accountId,
                        targetId,
                        versions.isEmpty() ? Write.UNKNOWN : Long.parseLong(versions.getFirst()),
                        position.isEmpty() ? Write.UNKNOWN : Integer.parseInt(position.getFirst()),
                        position.isEmpty() ? Write.UNKNOWN : Long.parseLong(position.getLast())));
        return call;
    }

    /** Sends one query by itself, or several in a read-only transaction. */
    Read sendRead(Read.Mode mode, long tokenWriteId, List<Query> queries) {
        List<QueryResult> results = new ArrayList<>();
        Call call = session.runAction(connection -> {
            if (queries.size() > 1) {
                queryStrings(connection, "BEGIN READ ONLY");
            }
            for (Query query : queries) {
                results.add(runQuery(connection, query));
            }
            if (queries.size() > 1) {
                queryStrings(connection, "COMMIT");
            }
        });
        Read read = new Read(call, mode, tokenWriteId, queries, results);
        recording.history().appendOperation(read);
        return read;
    }

    Call sendAdminStatement(AdminStatement.Kind kind, String viewName, String sql) {
        return recordAdminStatement(kind, viewName, sql).call();
    }

    AdminStatement listUnreadyNodes(AdminStatement.Kind kind) {
        return recordAdminStatement(kind, "", "SELECT node_id FROM lockstep.nodes WHERE state <> 'up'");
    }

    private AdminStatement recordAdminStatement(AdminStatement.Kind kind, String viewName, String sql) {
        List<String> rows = new ArrayList<>();
        Call call = session.runAction(connection -> rows.addAll(queryStrings(connection, sql)));
        AdminStatement statement = new AdminStatement(call, kind, viewName, sql, rows);
        recording.history().appendOperation(statement);
        return statement;
    }

    Call listAuditMismatches() {
        return sendAdminStatement(
                AdminStatement.Kind.LIST_AUDIT_MISMATCHES,
                "",
                "SELECT concat(view_name, ' at cut ', cut, ': ', detail) FROM lockstep.audits WHERE mismatch_count > 0");
    }

    @Override
    public void close() {
        session.close();
    }

    private static List<String> listRoundTrips(Write.Mode mode, List<String> statements) {
        if (mode == Write.Mode.PIPELINED || mode == Write.Mode.MISSING_TARGET) {
            return List.of(String.join(";", statements));
        }
        List<String> roundTrips = new ArrayList<>(statements);
        roundTrips.addFirst("BEGIN");
        roundTrips.add(mode == Write.Mode.ROLLED_BACK ? "ROLLBACK" : "COMMIT");
        return roundTrips;
    }

    private static QueryResult runQuery(Connection connection, Query query) throws SQLException {
        List<List<Long>> rows = new ArrayList<>();
        try (PreparedStatement statement = connection.prepareStatement(query.toSql())) {
            if (query.hasFilter()) {
                statement.setLong(1, query.accountId());
            }
            ResultSet resultSet = statement.executeQuery();
            int columnCount = resultSet.getMetaData().getColumnCount();
            while (resultSet.next()) {
                List<Long> row = new ArrayList<>(columnCount);
                for (int column = 1; column <= columnCount; column++) {
                    row.add(resultSet.getLong(column));
                }
                rows.add(row);
            }
        }
        if (!query.readsView()) {
            return new QueryResult(query, rows, QueryResult.NO_CUT, List.of());
        }
        List<String> settings = queryStrings(connection, "SHOW lockstep.read_cut; SHOW lockstep.read_positions");
        List<Long> positions = Splitter.on(',')
                .splitToStream(settings.getLast())
                .map(Long::valueOf)
                .toList();
        return new QueryResult(query, rows, Long.parseLong(settings.getFirst()), positions);
    }
}
