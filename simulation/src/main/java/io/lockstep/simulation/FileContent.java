package io.lockstep.simulation;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/** The bytes of one simulated file, in the page cache and on the medium. */
final class FileContent {
    /** Smaller than a real sector, so that short writes are torn too. */
    private static final int SECTOR_BYTES = 64;

    private final BitSet dirtySectors = new BitSet();
    private byte[] cached;
    private byte[] durable;
    private int size;
    private int durableSize;
    long unreadableOffset = -1;

    FileContent(byte[] bytes) {
        cached = bytes.clone();
        durable = bytes.clone();
        size = bytes.length;
        durableSize = bytes.length;
    }

    int size() {
        return size;
    }

    void read(int position, ByteBuffer destination) {
        destination.put(cached, position, destination.remaining());
    }

    void write(int position, ByteBuffer source) {
        int end = position + source.remaining();
        if (end > cached.length) {
            cached = Arrays.copyOf(cached, Math.max(end, cached.length * 2));
            durable = Arrays.copyOf(durable, cached.length);
        }
        source.get(cached, position, source.remaining());
        markDirty(position, end);
        size = Math.max(size, end);
    }

    void truncate(int newSize) {
        if (newSize < size) {
            Arrays.fill(cached, newSize, size, (byte) 0);
            markDirty(newSize, size);
            size = newSize;
        }
    }

    void sync() {
        persistSectors(() -> true);
        durableSize = size;
    }

    /** As on Linux, the sectors that were not written stay readable but count as clean, so no later sync writes them. */
    void failSync(RandomGenerator random) {
        persistSectors(random::nextBoolean);
    }

    /** Keeps none, some or all of the unsynced sectors. */
    void dropUnsyncedWrites(RandomGenerator random) {
        double keptFraction = random.nextInt(4) / 3.0;
        persistSectors(() -> random.nextDouble() < keptFraction);
        if (random.nextDouble() < keptFraction) {
            durableSize = size;
        } else if (size > durableSize && keptFraction > 0) {
            durableSize = random.nextInt(durableSize, size);
        }
        size = durableSize;
        Arrays.fill(durable, size, durable.length, (byte) 0);
        cached = durable.clone();
    }

    void invertByte(int offset) {
        cached[offset] = (byte) ~cached[offset];
        durable[offset] = (byte) ~durable[offset];
    }

    byte[] copyDurableBytes() {
        return Arrays.copyOf(durable, durableSize);
    }

    private void markDirty(int start, int end) {
        dirtySectors.set(start / SECTOR_BYTES, Math.ceilDiv(end, SECTOR_BYTES));
    }

    private void persistSectors(BooleanSupplier isPersisted) {
        for (int sector = dirtySectors.nextSetBit(0); sector >= 0; sector = dirtySectors.nextSetBit(sector + 1)) {
            if (isPersisted.getAsBoolean()) {
                int offset = sector * SECTOR_BYTES;
                System.arraycopy(cached, offset, durable, offset, Math.min(SECTOR_BYTES, cached.length - offset));
            }
        }
        dirtySectors.clear();
    }
}
