package io.lockstep.projector.state;

/** Consecutive records of one stage; see {@link RecordHeader}. It is the unit of allocation and of eviction. */
final class RecordPage {
    final StageState owner;
    final int id;
    final byte[] bytes;

    /** The end of the last record. */
    int endOffset;

    /** The size of the records that have not been moved or evicted. */
    int liveBytes;

    RecordPage(StageState owner, int id, byte[] bytes) {
        this.owner = owner;
        this.id = id;
        this.bytes = bytes;
    }
}
