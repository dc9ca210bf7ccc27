package io.lockstep.projector.stage;

import io.lockstep.protocol.stream.Watermark;
import it.unimi.dsi.fastutil.longs.LongSet;
import org.jspecify.annotations.Nullable;

/** The progress of the exchange streams that follow {@code watermark}. */
record WatermarkSource(Watermark watermark) implements ProgressSource {
    @Override
    public ProgressSource.Reader openReader(long firstCut, Runnable onProgress) {
        watermark.addListener(onProgress);
        return new ProgressSource.Reader() {
            @Override
            public @Nullable LongSet findChangedTables(long cut) {
                return watermark.getCut() >= cut ? LongSet.of() : null;
            }

            @Override
            public void close() {
                watermark.removeListener(onProgress);
            }
        };
    }
}
