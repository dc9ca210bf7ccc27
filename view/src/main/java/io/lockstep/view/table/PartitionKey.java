package io.lockstep.view.table;

/** Names a view replica within its node. */
public record PartitionKey(long dataflowId, int partition) {}
