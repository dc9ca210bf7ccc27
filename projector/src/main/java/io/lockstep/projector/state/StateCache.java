package io.lockstep.projector.state;

import io.lockstep.runtime.EventLoop;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.storage.StateReader;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * The cached operator state of one event loop. It evicts the oldest page, whose recently used records get a second chance
 * in a new one.
 */
public final class StateCache {
    private static final int FREE_PAGES_SHARE = 16;
    private static final long MAX_FREE_PAGES_BYTES = 16 << 20;

    private final StateReader store;
    private final EventLoop loop;
    private final CacheBudget budget;
    private final PagePool pagePool;
    private final StatePreloader preloader;
    private final SequencedSet<RecordPage> pages = new LinkedHashSet<>();

    /** The oldest pages, which eviction has skipped because their stage was mostly dirty. No set is empty. */
    private final Map<StageState, SequencedSet<RecordPage>> skippedPages = new LinkedHashMap<>();

    private final SequencedSet<RecordPage> sparsePages = new LinkedHashSet<>();
    private final ByteWriter buffer = new ByteWriter();
    private int pageCount;
    private long usedBytes;
    private long reportedBytes;
    private long deferredBytes;

    public StateCache(StateReader store, CacheBudget budget, EventLoop loop) {
        preloader = new StatePreloader(this, loop);
        this.loop = loop;
        this.store = store;
        this.budget = budget;
        pagePool = new PagePool(Math.min(budget.getGuaranteedBytes() / FREE_PAGES_SHARE, MAX_FREE_PAGES_BYTES));
    }

    public long usedBytes() {
        return usedBytes;
    }

    /** Returns how many more bytes of dirty records may wait for the end of a build. It is negative after the capacity has shrunk. */
    public long getDeferrableBytes() {
        return budget.computeLimitBytes(reportedBytes) / 3 * 2 - deferredBytes;
    }

    public void addDeferredBytes(long byteCount) {
        deferredBytes += byteCount;
    }

    /** Compacts sparse pages and evicts down to the capacity. That moves records, so call it only between slices. */
    public void evictExcess() {
        while (!sparsePages.isEmpty()) {
            RecordPage page = sparsePages.removeFirst();
            page.owner.removePage(page, Integer.MAX_VALUE, false);
        }
        long capacityBytes = budget.computeLimitBytes(reportedBytes);
        // A second chance for at most three quarters of a page bounds the copying per freed byte.
        evictPages(capacityBytes, 3);
        evictPages(capacityBytes, 0);
        if (usedBytes != reportedBytes) {
            budget.addUsedBytes(usedBytes - reportedBytes);
            reportedBytes = usedBytes;
        }
    }

    private void evictPages(long capacityBytes, int retainedQuarters) {
        for (int remaining = pageCount; usedBytes > capacityBytes && remaining > 0; remaining--) {
            RecordPage page = findOldestEvictablePage();
            if (page == null) {
                return;
            }
            page.owner.removePage(page, page.endOffset / 4 * retainedQuarters, true);
        }
    }

    /** Skips each page only once, since a cache that is full of dirty records is over its capacity after every slice. */
    private @Nullable RecordPage findOldestEvictablePage() {
        for (Map.Entry<StageState, SequencedSet<RecordPage>> skipped : skippedPages.entrySet()) {
            if (!isMostlyDirty(skipped.getKey())) {
                return skipped.getValue().getFirst();
            }
        }
        while (!pages.isEmpty() && isMostlyDirty(pages.getFirst().owner)) {
            RecordPage page = pages.removeFirst();
            skippedPages.computeIfAbsent(page.owner, _ -> new LinkedHashSet<>()).add(page);
        }
        return pages.isEmpty() ? null : pages.getFirst();
    }

    /** The pages of such a stage would be copied again and again, to free almost nothing. */
    private static boolean isMostlyDirty(StageState stage) {
        return stage.getPinnedBytes() > stage.arena().getTotalBytes() / 4 * 3;
    }

    private void dequeuePage(RecordPage page) {
        if (!pages.remove(page)) {
            skippedPages.computeIfPresent(page.owner, (_, skipped) -> {
                skipped.remove(page);
                return skipped.isEmpty() ? null : skipped;
            });
        }
    }

    /** Thread-safe. */
    byte @Nullable [] readStored(byte[] storeKey) {
        long startNanos = loop.nowNanos();
        byte[] value = store.get(storeKey);
        budget.recordMiss(loop.nowNanos() - startNanos);
        return value;
    }

    CacheBudget budget() {
        return budget;
    }

    StateReader store() {
        return store;
    }

    StatePreloader preloader() {
        return preloader;
    }

    /** Returns whether more records can be preloaded without displacing those in use. */
    boolean hasSpareCapacity() {
        return usedBytes < budget.computeLimitBytes(reportedBytes) / 8 * 7;
    }

    PagePool pagePool() {
        return pagePool;
    }

    /** Returns an empty buffer, which is valid until the next call. */
    ByteWriter resetBuffer() {
        buffer.resetAndTrim();
        return buffer;
    }

    void addUsedBytes(long byteCount) {
        usedBytes += byteCount;
    }

    void addPage(RecordPage page) {
        pages.add(page);
        pageCount++;
        usedBytes += page.bytes.length;
    }

    void requeuePage(RecordPage page) {
        dequeuePage(page);
        pages.add(page);
    }

    void addSparsePage(RecordPage page) {
        sparsePages.add(page);
    }

    void removePage(RecordPage page) {
        dequeuePage(page);
        pageCount--;
        sparsePages.remove(page);
        usedBytes -= page.bytes.length;
        pagePool.release(page.bytes);
    }
}
