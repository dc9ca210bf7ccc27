package io.lockstep.audit.plan;

/** How the work of a stage can be divided into jobs. */
public enum Parallelism {
    /** One job, for the first partition. */
    NONE,
    /** One job for each partition. */
    PARTITIONS,
    /** Several jobs may divide the first input of a partition in any way, if each reads the other inputs whole. */
    FIRST_INPUT_ROWS
}
