package io.lockstep.view.table;

/** Block {@code id} of {@code table}, as stored under {@code diskId}. */
public record DiskBlock(BlockTable table, int id, long diskId) {
    /** Returns whether this is still the stored copy of the block. Only the writer calls it. */
    public boolean isCurrent() {
        return table.hasDiskId(id, diskId);
    }
}
