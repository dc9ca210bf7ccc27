package io.lockstep.sql.catalog;

import java.util.List;
import java.util.UUID;

/**
 * Keeps other sessions from writing tables that an open transaction has created or added columns to, because its
 * rollback would discard their data. It ends with that transaction, or with the process {@code incarnation} of its node.
 */
public record TableLock(UUID ownerId, int nodeId, long incarnation, List<Integer> tableIds) {}
