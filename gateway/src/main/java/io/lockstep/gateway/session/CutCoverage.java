package io.lockstep.gateway.session;

/** What the cut of a read must cover besides the session's token. */
public enum CutCoverage {
    /** Nothing, because the token already has the latest position of each shard that is read. */
    TOKEN,
    /** Every acknowledged write, if the session reads under {@code latest}. */
    READ_CONSISTENCY,
    /** Every committed write, also those that are not acknowledged yet. It asks every shard. */
    ALL_SHARDS
}
