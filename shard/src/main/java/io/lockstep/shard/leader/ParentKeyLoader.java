package io.lockstep.shard.leader;

import com.google.common.primitives.Bytes;
import io.lockstep.protocol.shard.Operation;
import io.lockstep.protocol.shard.ShardClient;
import io.lockstep.protocol.shard.ShardResult;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.shard.execution.RemoteReference;
import io.lockstep.shard.execution.RemoteReferences;
import io.lockstep.storage.ByteKey;
import io.lockstep.storage.ByteSlice;
import io.lockstep.storage.KeyCodec;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Queue;
import java.util.SequencedMap;

/**
 * Copies the keys of parent tables into a {@link CoveredKeySet}, page by page, so that later checks need no request. Each
 * miss pays for a part of a page, so the work is proportional to the requests that it replaces. See
 * journal/design/parent-keys.md.
 */
final class ParentKeyLoader {
    private static final int MISSES_PER_PAGE = 8;

    /** A page takes a round trip and a cut, and 30 million keys are 15,000 pages. Only a bulk load misses often enough for this many. */
    private static final int MAX_PAGES_IN_FLIGHT = 64;

    private static final int MAX_CURSOR_COUNT = 8192;
    private static final int CURSOR_KEY_BYTES = RemoteReferences.PRIMARY_KEY_OFFSET;

    /** Runs a task once a cut covers a position. */
    interface CoverageWaiter {
        void awaitCoverage(int shardId, long index, Runnable task);
    }

    /** The progress in one parent table on one shard, for one revision of one referencing table. */
    private final class Cursor {
        final byte[] cacheKeyPrefix;
        final int shardId;

        /** Loading stops once the set evicts, because it would then replace keys that are in use. */
        final int evictionCount = keys.getEvictionCount();

        byte[] nextPrimaryKey = {};
        long catalogVersion;
        int missCount;
        boolean isLoading;

        Cursor(byte[] cacheKeyPrefix, int shardId) {
            this.cacheKeyPrefix = cacheKeyPrefix;
            this.shardId = shardId;
        }
    }

    private final ShardClient client;
    private final CoveredKeySet keys;
    private final CoverageWaiter coverage;
    private final SequencedMap<ByteKey, Cursor> cursors = new LinkedHashMap<>();
    private final Queue<Cursor> dueCursors = new ArrayDeque<>();
    private int pagesInFlight;

    ParentKeyLoader(ShardClient client, CoveredKeySet keys, CoverageWaiter coverage) {
        this.client = client;
        this.keys = keys;
        this.coverage = coverage;
    }

    /** Follows a check that has found {@code reference}, whose foreign key exists at {@code catalogVersion}. */
    void recordMiss(RemoteReference reference, long catalogVersion) {
        byte[] prefix = Arrays.copyOf(reference.cacheKey(), CURSOR_KEY_BYTES);
        Cursor cursor = cursors.computeIfAbsent(new ByteKey(prefix), _ -> new Cursor(prefix, reference.shardId()));
        if (cursors.size() > MAX_CURSOR_COUNT) {
            cursors.pollFirstEntry();
        }
        cursor.catalogVersion = Math.max(cursor.catalogVersion, catalogVersion);
        cursor.missCount++;
        scheduleIfDue(cursor);
    }

    /** Makes later misses load each table from its start. */
    void resetCursors() {
        cursors.clear();
        dueCursors.clear();
    }

    private void scheduleIfDue(Cursor cursor) {
        if (!cursor.isLoading
                && cursor.missCount >= MISSES_PER_PAGE
                && cursor.evictionCount == keys.getEvictionCount()
                && dueCursors.size() < MAX_CURSOR_COUNT) {
            cursor.isLoading = true;
            cursor.missCount -= MISSES_PER_PAGE;
            dueCursors.add(cursor);
        }
        while (pagesInFlight < MAX_PAGES_IN_FLIGHT && !dueCursors.isEmpty()) {
            requestPage(dueCursors.remove());
        }
    }

    private void requestPage(Cursor cursor) {
        pagesInFlight++;
        byte[] tablePrefix =
                Arrays.copyOfRange(cursor.cacheKeyPrefix, RemoteReferences.CACHE_KEY_PREFIX_BYTES, CURSOR_KEY_BYTES);
        var request = new Operation.ListKeys(cursor.catalogVersion, Bytes.concat(tablePrefix, cursor.nextPrimaryKey));
        long removalCount = keys.getRemovalCount();
        client.submit(cursor.shardId, request, result -> {
            if (result.error() == null) {
                coverage.awaitCoverage(cursor.shardId, result.index(), () -> {
                    if (keys.getRemovalCount() == removalCount) {
                        addPage(cursor, result);
                    } else {
                        finishPage(cursor, /* hasAddedKeys= */ false);
                    }
                });
            } else {
                finishPage(cursor, /* hasAddedKeys= */ false);
            }
        });
    }

    private void addPage(Cursor cursor, ShardResult result) {
        byte[] encodedKeys =
                (byte[]) result.statements().getFirst().decodeRows().getFirst()[0];
        ByteWriter cacheKey = new ByteWriter();
        ByteSlice slice = new ByteSlice();
        cacheKey.writeBytes(cursor.cacheKeyPrefix);
        KeyListing.forEachKey(encodedKeys, key -> {
            cacheKey.setSize(CURSOR_KEY_BYTES);
            cacheKey.appendBytes(key.array(), key.offset(), key.length());
            keys.add(slice.wrap(cacheKey.array(), 0, cacheKey.size()));
        });
        if (encodedKeys.length > 0) {
            cursor.nextPrimaryKey =
                    KeyCodec.getSuccessor(Arrays.copyOfRange(cacheKey.array(), CURSOR_KEY_BYTES, cacheKey.size()));
        }
        finishPage(cursor, encodedKeys.length > 0);
    }

    /** A cursor stays at the end of its table, where new keys usually appear. */
    private void finishPage(Cursor cursor, boolean hasAddedKeys) {
        pagesInFlight--;
        cursor.isLoading = false;
        cursor.missCount = hasAddedKeys ? cursor.missCount : 0;
        scheduleIfDue(cursor);
    }
}
