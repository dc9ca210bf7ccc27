package io.lockstep.gateway.query;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.io.BaseEncoding;
import io.lockstep.gateway.lane.Lane;
import io.lockstep.gateway.session.CutCoverage;
import io.lockstep.gateway.session.Session;
import io.lockstep.gateway.session.TransactionIsolation;
import io.lockstep.protocol.cluster.ClusterView;
import io.lockstep.protocol.cluster.Cut;
import io.lockstep.protocol.shard.ScanMemory;
import io.lockstep.protocol.shard.TableScans;
import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.runtime.codec.ByteReader;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.runtime.codec.Checksums;
import io.lockstep.runtime.codec.Codec;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.catalog.Privilege;
import io.lockstep.sql.executor.RowSource;
import io.lockstep.sql.function.PortableContext;
import io.lockstep.sql.plan.Command;
import io.lockstep.sql.plan.Plans;
import io.lockstep.sql.plan.ResultColumn;
import io.lockstep.sql.type.SqlType;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;

/**
 * Lets any number of sessions, on any nodes, read the stored rows of one cut for a backup. The cut travels as text:
 * {@code base64url(cluster id, cut, CRC-32C)}.
 */
public final class TableExport {
    public static final List<ResultColumn> COLUMNS = List.of(ResultColumn.of("stored_row", SqlType.BYTEA));

    /** The time that a client has to start its next export. */
    private static final long IDLE_PIN_NANOS = SECONDS.toNanos(30);

    /** The time that an operator has to resume an interrupted backup. */
    private static final long INTERRUPTED_PIN_NANOS = MINUTES.toNanos(15);

    private static final Codec<Cut> CUT_CODEC = Codec.of(Cut.class);

    private TableExport() {}

    /** Returns the row of {@code lockstep.snapshot}: the cut that a read-only transaction holds, or else a fresh one. */
    static LoopFuture<List<Object[]>> exportSnapshot(Session session) {
        checkAdministrator(session);
        TransactionIsolation isolation = session.transaction().isolation();
        return isolation.acquireSnapshot(CutCoverage.ALL_SHARDS).thenApply(snapshot -> {
            Cut cut = snapshot.cut();
            session.lane().exportPins().pinCut(cut).accept(IDLE_PIN_NANOS);
            isolation.releaseSnapshot(snapshot);
            String text = encodeCut(session.lane().cluster().metadata().clusterId(), cut);
            return List.<Object[]>of(new Object[] {text, (long) cut.shardCount()});
        });
    }

    public static RowSource openRows(Session session, Command.Export command) {
        checkAdministrator(session);
        Lane lane = session.lane();
        Cut cut = decodeCut(command.snapshot(), lane.cluster());
        if (command.firstShardId() > command.lastShardId() || command.lastShardId() >= cut.shardCount()) {
            throw new SqlException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "shards %d to %d are not among the %d shards of the cluster"
                            .formatted(command.firstShardId(), command.lastShardId(), cut.shardCount()));
        }
        StatementContext context = new StatementContext(session, new Object[0]);
        TableScans scans = new TableScans(
                lane.scanner(),
                cut,
                PortableContext.NONE,
                shardId -> shardId >= command.firstShardId() && shardId <= command.lastShardId(),
                TableScans.Prefetch.forCluster(lane.resources().tuning()),
                new ScanMemory(lane.resources().memory().scanPages(), context.getWideRowMemory()),
                _ -> {});
        RowSource rows = ClusterScans.execute(
                Plans.scanIntermediateResult("stored rows", List.of(SqlType.BYTEA)),
                context,
                _ -> scans.openStoredBytes(command.storageId()));
        LongConsumer extendPin = lane.exportPins().pinCut(cut);
        AtomicBoolean isComplete = new AtomicBoolean();
        return RowSources.addCloseAction(
                RowSources.mapPages(rows, page -> {
                    isComplete.set(page.isLast());
                    return page;
                }),
                () -> extendPin.accept(isComplete.get() ? IDLE_PIN_NANOS : INTERRUPTED_PIN_NANOS));
    }

    /** An export ignores the grants on single tables. Unlike other administrative statements, it may be read-only. */
    private static void checkAdministrator(Session session) {
        if (!session.hasPrivilege(Privilege.ADMIN)) {
            throw new SqlException(SqlState.INSUFFICIENT_PRIVILEGE, "exporting a snapshot needs the admin privilege");
        }
    }

    private static String encodeCut(long clusterId, Cut cut) {
        ByteWriter bytes = new ByteWriter();
        bytes.writeLong(clusterId);
        bytes.writeLengthPrefixed(CUT_CODEC.encode(cut));
        bytes.writeInt(Checksums.computeCrc32c(bytes.array(), 0, bytes.size()));
        return BaseEncoding.base64Url().encode(bytes.toByteArray());
    }

    /** A shard takes the position of a scan as committed, so this accepts only a cut that the latest one covers. */
    private static Cut decodeCut(String text, ClusterView cluster) {
        byte[] bytes = BaseEncoding.base64Url().canDecode(text)
                ? BaseEncoding.base64Url().decode(text)
                : new byte[0];
        int contentLength = bytes.length - Integer.BYTES;
        if (contentLength <= Long.BYTES
                || new ByteReader(bytes, contentLength, Integer.BYTES).readInt()
                        != Checksums.computeCrc32c(bytes, 0, contentLength)) {
            throw new SqlException(
                    SqlState.INVALID_PARAMETER_VALUE, "the snapshot is not a value of lockstep.snapshot");
        }
        ByteReader content = new ByteReader(bytes);
        if (content.readLong() != cluster.metadata().clusterId()) {
            throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, "the snapshot belongs to another cluster");
        }
        Cut cut = CUT_CODEC.decode(content.readLengthPrefixed());
        Cut latest = cluster.latestCut();
        if (cut.getHistoryNumber() < latest.getHistoryNumber()) {
            throw new SqlException(SqlState.SNAPSHOT_TOO_OLD, "snapshot too old: it precedes a forced recovery");
        }
        if (cut.number() > latest.number()
                || IntStream.range(0, cut.shardCount())
                        .anyMatch(shardId -> !latest.covers(shardId, cut.index(shardId)))) {
            throw new SqlException(
                    SqlState.CANNOT_CONNECT_NOW, "this node has not reached cut " + cut.number() + " yet");
        }
        return cut;
    }
}
