package io.lockstep.replication.wal;

import io.lockstep.replication.LogPosition;
import io.lockstep.replication.Membership;
import io.lockstep.replication.raft.HardState;
import org.jspecify.annotations.Nullable;

/**
 * The stored record of everything about a group except its entries.
 *
 * @param baseMembership the membership in effect at {@code base}; null for an empty log
 * @param repairedDamageId the latest {@linkplain WalDirectory#findLatestDamageId damage} that the group recovered from
 */
public record GroupState(
        HardState hardState, LogPosition base, @Nullable Membership baseMembership, long repairedDamageId) {}
