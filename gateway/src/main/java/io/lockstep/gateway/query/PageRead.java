package io.lockstep.gateway.query;

import static java.util.Objects.requireNonNull;

import io.lockstep.gateway.session.CutCoverage;
import io.lockstep.gateway.session.Session;
import io.lockstep.gateway.session.SessionToken;
import io.lockstep.gateway.session.SessionWork;
import io.lockstep.gateway.session.Snapshot;
import io.lockstep.pgwire.BackendMessages;
import io.lockstep.pgwire.FormatCodes;
import io.lockstep.pgwire.PackedParameters;
import io.lockstep.protocol.cluster.ClusterMetadata;
import io.lockstep.protocol.shard.ShardResult;
import io.lockstep.protocol.view.CutPreference;
import io.lockstep.protocol.view.LagPolicy;
import io.lockstep.protocol.view.Page;
import io.lockstep.protocol.view.PreparedRead;
import io.lockstep.protocol.view.ReadRequest;
import io.lockstep.protocol.view.RowEncoding;
import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.runtime.memory.LruCache;
import io.lockstep.runtime.work.WorkInterruption;
import io.lockstep.runtime.work.WorkMeter;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.expression.Expressions;
import io.lockstep.sql.plan.AccessPath;
import io.lockstep.sql.plan.KeyRange;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.plan.ScanQuery;
import io.lockstep.storage.KeyCodec;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The hot path: a query that is exactly one key range of a view index. The replica writes the DataRow messages, and if
 * it is local and current it writes them straight into the connection's output within the call.
 */
public final class PageRead {
    private static final int MAX_CACHED_ENCODINGS = 8;

    private final ScanQuery query;
    private final long catalogVersion;
    private final boolean isDeterministic;

    private final LruCache<FormatCodes, PreparedRead> preparedReads = new LruCache<>(MAX_CACHED_ENCODINGS);
    private long metadataVersion = -1;
    private @Nullable IndexAccess access;

    private boolean isForwarded;
    private @Nullable PreparedRead lastRead;
    private FormatCodes lastFormats = FormatCodes.TEXT;

    private PageRead(ScanQuery query, long catalogVersion) {
        this.query = query;
        this.catalogVersion = catalogVersion;
        this.isDeterministic = Stream.concat(
                        query.outputs().stream(), Stream.of(query.filter(), query.limit(), query.offset()))
                .filter(Objects::nonNull)
                .allMatch(Expressions::isDeterministic);
    }

    static @Nullable PageRead match(@Nullable ScanQuery query, Catalog catalog) {
        boolean isMatch = query != null && query.scan() instanceof Plan.ViewScan && !query.isVolatile();
        return isMatch ? new PageRead(requireNonNull(query), catalog.version()) : null;
    }

    /** Returns whether an index can serve the query now. Otherwise the general path must run. */
    public boolean isAvailable(Session session) {
        return getAccess(session) != null;
    }

    /** Returns whether the query needs nothing from a transaction, such as its timestamp. */
    public boolean isDeterministic() {
        return isDeterministic;
    }

    /**
     * Writes the rows at a cut that covers the session's token, and CommandComplete. Call it right after {@link #isAvailable}.
     */
    public LoopFuture<Void> execute(
            Session session, PackedParameters parameters, FormatCodes formats, @Nullable ReadAhead readAhead) {
        IndexAccess index = requireNonNull(access);
        PreparedRead read = prepareRead(session, index, formats);
        LoopFuture<Void> refresh = session.freshness().refreshTokenForPage();
        return refresh.hasSucceeded()
                ? readAtToken(session, index, read, parameters, formats, readAhead)
                : refresh.thenCompose(_ -> readAtToken(session, index, read, parameters, formats, readAhead));
    }

    private LoopFuture<Void> readAtToken(
            Session session,
            IndexAccess index,
            PreparedRead read,
            PackedParameters parameters,
            FormatCodes formats,
            @Nullable ReadAhead readAhead) {
        LoopFuture<Page> earlyPage = readAhead == null ? null : readAhead.takePage(this, parameters, formats);
        if (earlyPage == null || !session.token().isSchemaCurrent(catalogVersion)) {
            return readRange(session, index, read, parameters, null);
        }
        if (earlyPage.hasSucceeded() && earlyPage.resultNow().next() == null) {
            session.output().writeBytes(earlyPage.resultNow().rows());
            return completeWithPage(session, earlyPage.resultNow());
        }
        return session.cancellation()
                .awaitCompletion(earlyPage)
                .thenCompose(_ -> earlyPage.hasSucceeded()
                        ? new Pager(session, read, catalogVersion, CutPreference.NONE, null).run(earlyPage.resultNow())
                        : readRange(session, index, read, parameters, null));
    }

    /** Like {@link #execute}, at the cut that the session's read-only transaction holds. */
    public LoopFuture<Void> executeAtSnapshot(Session session, PackedParameters parameters, FormatCodes formats) {
        IndexAccess index = requireNonNull(access);
        PreparedRead read = prepareRead(session, index, formats);
        return session.transaction()
                .isolation()
                .acquireSnapshot(CutCoverage.READ_CONSISTENCY)
                .thenCompose(snapshot -> {
                    if (snapshot.catalog().version() != catalogVersion) {
                        throw new SqlException(ShardResult.STALE_PLAN);
                    }
                    return readRange(session, index, read, parameters, snapshot);
                });
    }

    /** Returns whether some partitions of the index are only on other nodes. */
    public boolean isForwarded() {
        return isForwarded;
    }

    /** Starts reading the first page at exactly {@code cut}, or returns null if this execution has no such page. */
    @Nullable
    LoopFuture<Page> readAtCut(Session session, PackedParameters parameters, FormatCodes formats, long cut) {
        IndexAccess index = getAccess(session);
        ReadRequest request = index == null ? null : createRequestWithinBudget(session, index, parameters, cut, true);
        if (index == null || request == null) {
            return null;
        }
        return WorkMeter.callOnLoop(() -> startRead(session, prepareRead(session, index, formats), request));
    }

    private static LoopFuture<Page> startRead(Session session, PreparedRead read, ReadRequest request) {
        // The end of the output serves as scratch space, since the rows are not due yet.
        ByteWriter output = session.output();
        int offset = output.size();
        Page page = read.tryRead(request, CutPreference.NONE, output);
        return page == null
                ? read.read(
                        request,
                        CutPreference.NONE,
                        session.settings().waitTimeoutNanos(),
                        session.chooseLagPolicy(LagPolicy.WAIT))
                : LoopFuture.completedFuture(extractRows(page, output, offset));
    }

    /** Moves the rows of a local {@code page}, which start at {@code offset} of {@code output}, into the page. */
    static Page extractRows(Page page, ByteWriter output, int offset) {
        byte[] rows = Arrays.copyOfRange(output.array(), offset, output.size());
        output.setSize(offset);
        return new Page(page.cut(), page.rowCount(), rows, page.next());
    }

    private LoopFuture<Void> readRange(
            Session session,
            IndexAccess index,
            PreparedRead read,
            PackedParameters parameters,
            @Nullable Snapshot snapshot) {
        long cut = snapshot != null
                ? snapshot.cut().number()
                : Math.max(
                        session.token().findEarliestCoveringCut(),
                        index.dataflow().activeFromCut());
        ReadRequest request;
        try {
            request = createRequestWithinBudget(session, index, parameters, cut, snapshot != null);
        } catch (WorkInterruption _) {
            Object[] values = parameters.decode();
            return SessionWork.computeOffLoop(
                            session,
                            () -> Optional.ofNullable(createRequest(session, index, values, cut, snapshot != null)))
                    .thenCompose(computed -> sendPages(session, index, read, computed.orElse(null)));
        }
        return sendPages(session, index, read, request);
    }

    private LoopFuture<Void> sendPages(
            Session session, IndexAccess index, PreparedRead read, @Nullable ReadRequest request) {
        if (request == null) {
            return complete(session, 0);
        }
        CutPreference preference = session.recentIndexes()
                .recordRead(index.dataflow().id(), isForwarded && spansNodes(session, index, request));
        boolean isCovered = request.isExactCut()
                || (!session.token().hasPositions() && session.token().isSchemaCurrent(catalogVersion));
        if (!isCovered) {
            return new Pager(session, read, catalogVersion, preference, request).run(null);
        }
        ByteWriter output = session.output();
        int offset = output.size();
        Page page = read.tryRead(request, preference, output);
        if (page != null && page.next() == null) {
            return completeWithPage(session, page);
        }
        return new Pager(session, read, catalogVersion, preference, request)
                .run(page == null ? null : extractRows(page, output, offset));
    }

    /** A session that stays on the partitions of one node waits for no other, and newer cuts cost less to read. */
    private static boolean spansNodes(Session session, IndexAccess index, ReadRequest request) {
        SessionToken token = session.token();
        if (!token.spansNodes() && !index.hasReplicaOn(session.lane().runtime().nodeId(), request.partition())) {
            token.recordForwardedRead();
        }
        return token.spansNodes();
    }

    private static LoopFuture<Void> completeWithPage(Session session, Page page) {
        session.token().addReadCut(page.cut());
        return complete(session, page.rowCount());
    }

    static LoopFuture<Void> complete(Session session, long rowCount) {
        session.activity().addRows(rowCount);
        BackendMessages.writeCommandComplete(session.output(), "SELECT", rowCount);
        return LoopFuture.DONE;
    }

    private @Nullable ReadRequest createRequestWithinBudget(
            Session session, IndexAccess index, PackedParameters parameters, long cut, boolean isExactCut) {
        WorkMeter meter = WorkMeter.getCurrent();
        long previousLimit = meter.startBudget();
        try {
            return isDeterministic && !parameters.isLarge()
                    ? index.getRequestEncoder().encodeRequest(parameters, cut, isExactCut)
                    : createRequest(session, index, parameters.decode(), cut, isExactCut);
        } finally {
            meter.endBudget(previousLimit);
        }
    }

    /** Returns null if the parameters select no key range. */
    private static @Nullable ReadRequest createRequest(
            Session session, IndexAccess index, Object[] parameters, long cut, boolean isExactCut) {
        StatementContext context = new StatementContext(session, parameters);
        long limit = index.evaluateLimit(context);
        long offset = index.evaluateOffset(context);
        List<KeyRange> ranges = index.evaluateRanges(context);
        if (ranges.isEmpty()) {
            return null;
        }
        KeyRange range = ranges.getFirst();
        int partition = index.partitionCount() == 1
                ? 0
                : KeyCodec.partitionOfValue(range.partitionKey(), index.partitionCount());
        return new ReadRequest(
                partition,
                range.start(),
                range.end(),
                index.path().isBackward(),
                offset,
                limit,
                cut,
                isExactCut,
                index.captureContext(context));
    }

    private @Nullable IndexAccess getAccess(Session session) {
        ClusterMetadata metadata = session.lane().cluster().metadata();
        if (metadata.version() != metadataVersion) {
            resolveIndex(metadata, session.lane().runtime().nodeId());
        }
        return access;
    }

    private void resolveIndex(ClusterMetadata metadata, int nodeId) {
        metadataVersion = metadata.version();
        IndexAccess best = metadata.catalog().version() == catalogVersion
                ? IndexAccess.choose(metadata, query, IndexAccess.CURRENT_CUT)
                : null;
        if (best == null
                || access == null
                || best.dataflow().id() != access.dataflow().id()) {
            preparedReads.clear();
            lastRead = null;
        }
        access = best != null && isSingleRange(best) ? best : null;
        isForwarded = access != null && access.isForwardedFrom(nodeId);
    }

    private static boolean isSingleRange(IndexAccess index) {
        AccessPath path = index.path();
        return !path.needsSort()
                && path.prefix().stream().noneMatch(AccessPath.KeyValue::isList)
                && (index.partitionCount() == 1 || !path.prefix().isEmpty());
    }

    /** A statement is compiled for one time zone, so only the formats vary. */
    private PreparedRead prepareRead(Session session, IndexAccess index, FormatCodes formats) {
        if (lastRead != null && formats.equals(lastFormats)) {
            return lastRead;
        }
        PreparedRead read = preparedReads.get(formats);
        if (read == null) {

            List<Boolean> binaryFlags = IntStream.range(0, query.outputs().size())
                    .mapToObj(formats::isBinary)
                    .toList();
            RowEncoding encoding = new RowEncoding.DataRows(
                    binaryFlags, session.settings().timeZone().getId());
            read = session.lane().views().prepare(index.createShape(query.outputs(), encoding));
            preparedReads.put(formats, read);
        }
        lastRead = read;
        lastFormats = formats;
        return read;
    }
}
