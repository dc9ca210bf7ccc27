package io.lockstep.replication;

import org.jspecify.annotations.Nullable;

/**
 * One entry of a group's log.
 *
 * @param payload the proposed command; empty for the no-op and membership entries that Raft appends itself
 * @param membership the membership that takes effect with this entry, if it changes
 */
public record LogEntry(
        long term, long index, byte[] payload, @Nullable Membership membership) {
    public LogPosition position() {
        return new LogPosition(term, index);
    }

    public boolean isCommand() {
        return payload.length > 0;
    }
}
