package io.lockstep.protocol.stream;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;

/** What a subscriber knows about the messages of one producer endpoint: their sequence, and their watermarks. */
final class IncomingLink {
    private final Long2ObjectLinkedOpenHashMap<Watermark> watermarks = new Long2ObjectLinkedOpenHashMap<>();
    private long lastSequence;
    private long lastMessageTick;

    long lastMessageTick() {
        return lastMessageTick;
    }

    boolean isOutdated(StreamMessage.Progress progress) {
        return progress.sequence() <= lastSequence;
    }

    /** Records a new message, and returns whether it directly follows the previous one. */
    boolean acceptMessage(StreamMessage.Progress progress, long tick) {
        boolean isConsecutive = progress.previousSequence() == lastSequence;
        lastSequence = progress.sequence();
        lastMessageTick = tick;
        return isConsecutive;
    }

    Watermark getWatermark(long watermarkId) {
        return watermarks.computeIfAbsent(watermarkId, _ -> new Watermark());
    }

    void advanceWatermarks(long[] idsAndCuts) {
        for (int i = 0; i < idsAndCuts.length; i += 2) {
            Watermark watermark = watermarks.get(idsAndCuts[i]);
            if (watermark != null) {
                watermark.advanceTo(idsAndCuts[i + 1]);
            }
        }
    }

    /** Forgets the watermarks that no {@link CombinedWatermark} uses, and returns whether none remains. */
    boolean removeUnusedWatermarks() {
        watermarks.values().removeIf(watermark -> !watermark.hasListeners());
        return watermarks.isEmpty();
    }
}
