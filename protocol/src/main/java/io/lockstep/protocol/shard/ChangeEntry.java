package io.lockstep.protocol.shard;

/** A committed transaction. Read its payload with {@link RowChangeCursor}. */
public record ChangeEntry(long index, byte[] payload) {}
