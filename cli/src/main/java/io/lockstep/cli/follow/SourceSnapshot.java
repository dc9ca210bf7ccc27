package io.lockstep.cli.follow;

import static java.util.Objects.requireNonNull;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.Map;
import org.postgresql.PGConnection;
import org.postgresql.replication.ReplicationSlotInfo;
import org.postgresql.replication.fluent.logical.ChainedLogicalCreateSlotBuilder;

/** A new replication slot, with the snapshot that has exactly the transactions before its start. */
record SourceSnapshot(Source source, Connection replicationConnection, ReplicationSlotInfo slot)
        implements AutoCloseable {
    /** Creates the cluster's slot or a temporary one, after waiting for the source's open write transactions. */
    static SourceSnapshot create(Source source, boolean isTemporary) throws SQLException {
        Connection connection = source.openReplicationConnection();
        try {
            PGConnection driver = connection.unwrap(PGConnection.class);
            ChainedLogicalCreateSlotBuilder builder = driver.getReplicationAPI()
                    .createReplicationSlot()
                    .logical()
                    .withOutputPlugin("pgoutput")
                    .withSlotName(source.slotName() + (isTemporary ? "_" + driver.getBackendPID() : ""));
            return new SourceSnapshot(
                    source, connection, (isTemporary ? builder.withTemporaryOption() : builder).make());
        } catch (SQLException e) {
            connection.close();
            throw e;
        }
    }

    long getLsn() {
        return slot.getConsistentPoint().asLong();
    }

    /** Opens a transaction at this snapshot, which is possible until {@code replicationConnection} is used again. */
    Connection openReader() throws SQLException {
        Connection reader = source.openConnection(Map.of());
        try {
            reader.setAutoCommit(false);
            Sql.execute(reader, "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ, READ ONLY");
            Sql.execute(reader, "SET TRANSACTION SNAPSHOT " + Sql.quoteLiteral(requireNonNull(slot.getSnapshotName())));
            return reader;
        } catch (SQLException e) {
            reader.close();
            throw e;
        }
    }

    @Override
    public void close() throws SQLException {
        replicationConnection.close();
    }
}
