package io.lockstep.protocol.view.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.lockstep.protocol.cluster.ClusterMetadata;
import io.lockstep.protocol.view.LagPolicy;
import io.lockstep.protocol.view.Page;
import io.lockstep.runtime.async.LoopFuture;
import org.jspecify.annotations.Nullable;

/**
 * Shares a remote result among reads of the same rows, so that every gateway helps to serve a hot key. A result is
 * exact at its cut, so any read whose minimum cut it reaches may use it; the age limit only bounds staleness.
 */
final class SharedReads {
    /** The first read after one cut interval starts a refresh. It waits for that only if the result has this age. */
    private static final int BLOCKING_REFRESH_CUT_INTERVALS = 2;

    /** During a refresh, other reads use the old result up to this age. */
    private static final int MAX_AGE_CUT_INTERVALS = 4;

    private static final long DEADLINE_TOLERANCE_NANOS = MILLISECONDS.toNanos(20);

    private static final int SLOT_COUNT = 256;
    private static final int MAX_RESULT_BYTES = 16 << 10;

    private static final class Result {
        final ViewQuery query;
        final Page page;
        final long receivedNanos;
        boolean isRefreshing;
        boolean isHot;

        Result(ViewQuery query, Page page, long receivedNanos) {
            this.query = query;
            this.page = page;
            this.receivedNanos = receivedNanos;
        }
    }

    private final ReplicaRouter router;
    /** A direct-mapped cache. */
    private final @Nullable Result[] results = new Result[SLOT_COUNT];

    private final @Nullable CoalescedRead[] latestReads = new CoalescedRead[SLOT_COUNT];

    private long metadataVersion = -1;
    private long refreshAgeNanos;

    SharedReads(ReplicaRouter router) {
        this.router = router;
    }

    @Nullable
    Page findResult(ViewQuery query) {
        Result result = results[getSlot(query)];
        if (result == null
                || query.request().isExactCut()
                || result.page.cut() < query.request().cut()
                || !result.query.hasSameRows(query)) {
            return null;
        }
        result.isHot = true;
        long ageNanos = router.loop.nowNanos() - result.receivedNanos;
        if (ageNanos > getRefreshAgeNanos() && !result.isRefreshing) {
            result.isRefreshing = true;
            if (ageNanos > BLOCKING_REFRESH_CUT_INTERVALS * getRefreshAgeNanos()) {
                return null;
            }
            startRead(query, getMaxAgeNanos(), LagPolicy.REFUSE);
        }
        return ageNanos > getMaxAgeNanos() ? null : result.page;
    }

    LoopFuture<Page> read(ViewQuery query, long timeoutNanos, LagPolicy lagPolicy) {
        if (ViewQuery.estimateBytes(query.shape(), query.request()) > ViewQuery.MAX_SMALL_BYTES) {
            return RoutedRead.start(router, query, timeoutNanos, lagPolicy);
        }
        int slot = getSlot(query);
        Result cached = results[slot];
        if (cached != null
                && query.request().isExactCut()
                && cached.page.cut() == query.request().cut()
                && router.loop.nowNanos() - cached.receivedNanos <= getMaxAgeNanos()
                && cached.query.hasSameRows(query)) {
            LoopFuture<Page> page = new LoopFuture<>();
            router.loop.execute(() -> page.complete(cached.page));
            return page;
        }
        CoalescedRead read = latestReads[slot];
        if (read == null
                || !read.canServe(query, lagPolicy, router.loop.nowNanos() + timeoutNanos, DEADLINE_TOLERANCE_NANOS)) {
            read = startRead(query, timeoutNanos, lagPolicy);
            latestReads[slot] = read;
        }
        return read.join();
    }

    private CoalescedRead startRead(ViewQuery query, long timeoutNanos, LagPolicy lagPolicy) {
        return new CoalescedRead(router, query, timeoutNanos, lagPolicy, page -> {
            if (page.next() == null && page.rows().length <= MAX_RESULT_BYTES) {
                storeResult(new Result(query, page, router.loop.nowNanos()));
            }
        });
    }

    private void storeResult(Result result) {
        int slot = getSlot(result.query);
        Result previous = results[slot];
        if (previous != null && previous.query.hasSameRows(result.query)) {
            result.isHot = previous.isHot;
        }
        if (mayReplace(previous, result)) {
            results[slot] = result;
        }
    }

    /** A result at an exact cut may be arbitrarily old, so it replaces only an older result of the same rows. */
    private boolean mayReplace(@Nullable Result previous, Result result) {
        boolean isExactCut = result.query.request().isExactCut();
        if (previous != null && previous.query.hasSameRows(result.query)) {
            return !isExactCut || result.page.cut() > previous.page.cut();
        }
        return !isExactCut
                && (previous == null
                        || !previous.isHot
                        || result.receivedNanos - previous.receivedNanos >= getMaxAgeNanos());
    }

    /** More frequent refreshes would fetch the same cut again, and hundreds of gateways would overload the owners. */
    private long getRefreshAgeNanos() {
        ClusterMetadata metadata = router.cluster.metadata();
        if (metadata.version() != metadataVersion) {
            metadataVersion = metadata.version();
            refreshAgeNanos = metadata.getDefaultCutIntervalNanos();
        }
        return refreshAgeNanos;
    }

    private long getMaxAgeNanos() {
        return MAX_AGE_CUT_INTERVALS * getRefreshAgeNanos();
    }

    private static int getSlot(ViewQuery query) {
        return Math.floorMod(query.rowsHash(), SLOT_COUNT);
    }
}
