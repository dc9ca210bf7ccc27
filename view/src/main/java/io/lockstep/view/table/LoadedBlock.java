package io.lockstep.view.table;

/** The content of a {@link DiskBlock}. */
public record LoadedBlock(DiskBlock source, byte[] bytes) {
    /** Caches the content if it is still current. Only the writer calls it. */
    public void install() {
        source.table().install(source.id(), source.diskId(), bytes);
    }
}
