package io.lockstep.replication;

/** The end of one replica's log, and the last membership in it. */
public record StoredLog(int groupId, LogPosition lastPosition, Membership membership) {}
