package io.lockstep.testing;

import io.lockstep.runtime.Disk;
import io.lockstep.simulation.BlockFileEditor;
import io.lockstep.sql.plan.KeyRange;
import io.lockstep.storage.StateStore;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicBoolean;

/** Plants a silent fault by replacing one text with another of the same length in encoded data. */
public final class StoredText {
    public static final String ORIGINAL = "original";
    public static final String REPLACED = "replaced";

    private StoredText() {}

    public static byte[] replaceInBytes(byte[] bytes) {
        return new String(bytes, StandardCharsets.ISO_8859_1)
                .replace(ORIGINAL, REPLACED)
                .getBytes(StandardCharsets.ISO_8859_1);
    }

    /** Rewrites the stored blocks of a node's view replicas. Returns whether any changed. */
    public static boolean replaceInViewFiles(Disk disk) throws IOException {
        return BlockFileEditor.editBlocks(disk, "views", StoredText::replaceInBytes);
    }

    /** Rewrites entries through the store's API, so that its checksums stay valid. Returns whether any changed. */
    public static boolean replaceInStore(StateStore store) {
        StateStore.Batch batch = store.newBatch();
        AtomicBoolean hasChanged = new AtomicBoolean();
        store.scan(KeyRange.ALL.start(), KeyRange.ALL.end(), false, (key, value) -> {
            byte[] replaced = replaceInBytes(value);
            if (!Arrays.equals(value, replaced)) {
                batch.put(key, replaced);
                hasChanged.set(true);
            }
            return true;
        });
        batch.write();
        store.flush();
        return hasChanged.get();
    }
}
