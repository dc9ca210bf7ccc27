package io.lockstep.shard.change;

import io.lockstep.protocol.shard.RowChangeCursor;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;

/**
 * Finds the newest change of a key before a position. Each bucket is a chain from its newest change to its oldest, so an
 * insertion compares no keys and alters no link. Other threads may therefore search while one inserts.
 */
final class ChangeHashIndex {
    static final int MIN_CAPACITY = 32;

    private static final int MAX_UNPUBLISHED_COUNT = 32;
    private static final VarHandle HEADS = MethodHandles.arrayElementVarHandle(int[].class);

    /** The number of each bucket's newest link. Link numbers start at 1. */
    private final int[] heads;

    /** Two elements per link: the position, and the key hash with the number of the next link. */
    private final long[] links;

    private final int capacity;
    private int linkCount;

    /** The links after this one are not in their buckets yet. */
    private int publishedCount;

    ChangeHashIndex(int capacity) {
        this.capacity = capacity;
        heads = new int[capacity];
        links = new long[2 * (capacity + 1)];
    }

    int getCapacity() {
        return capacity;
    }

    long getSizeBytes() {
        return (long) capacity * (Integer.BYTES + 2 * Long.BYTES);
    }

    /** Adds a change that follows all others, and returns this index or a larger copy. See {@link #publishLinks}. */
    ChangeHashIndex add(int hash, long position) {
        ChangeHashIndex target = linkCount < capacity ? this : copyWithMoreCapacity();
        target.link(hash, position);
        return target;
    }

    private ChangeHashIndex copyWithMoreCapacity() {
        ChangeHashIndex copy = new ChangeHashIndex(2 * capacity);
        for (int link = 1; link <= linkCount; link++) {
            copy.link(getHash(link), getPosition(link));
        }
        return copy;
    }

    private void link(int hash, long position) {
        int link = ++linkCount;
        links[2 * link] = position;
        links[2 * link + 1] = (long) hash << Integer.SIZE;
        if (linkCount - publishedCount == MAX_UNPUBLISHED_COUNT) {
            publishLinks();
        }
    }

    /** Makes all added changes visible to {@link #find}. The cache misses of several buckets then overlap. */
    void publishLinks() {
        while (publishedCount < linkCount) {
            int link = ++publishedCount;
            int bucket = getBucket(getHash(link));
            links[2 * link + 1] |= heads[bucket];
            HEADS.setRelease(heads, bucket, link);
        }
    }

    /** Removes the changes from {@code position} on. No other thread may use the index. */
    void truncate(long position) {
        for (; linkCount > 0 && getPosition(linkCount) >= position; linkCount--) {
            if (linkCount == publishedCount) {
                heads[getBucket(getHash(linkCount))] = getNextLink(publishedCount--);
            }
        }
    }

    /** Moves {@code change} to the result and returns its position, or else {@link ChangeBuffer#NOT_FOUND}. */
    long find(ChangePage[] pages, long endPosition, RowKey key, RowChangeCursor change) {
        int hash = key.getHash();
        for (int link = (int) HEADS.getAcquire(heads, getBucket(hash)); link != 0; link = getNextLink(link)) {
            if (getHash(link) == hash && getPosition(link) < endPosition) {
                ChangePage.readChange(pages, getPosition(link), change);
                if (key.isKeyOf(change)) {
                    return getPosition(link);
                }
            }
        }
        return ChangeBuffer.NOT_FOUND;
    }

    private int getBucket(int hash) {
        return hash & (capacity - 1);
    }

    private long getPosition(int link) {
        return links[2 * link];
    }

    private int getHash(int link) {
        return (int) (links[2 * link + 1] >>> Integer.SIZE);
    }

    private int getNextLink(int link) {
        return (int) links[2 * link + 1];
    }
}
