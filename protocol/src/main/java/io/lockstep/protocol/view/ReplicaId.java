package io.lockstep.protocol.view;

/** One copy of one partition of a dataflow. */
public record ReplicaId(long dataflowId, int partition, int nodeId) {}
