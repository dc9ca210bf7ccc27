package io.lockstep.protocol.cluster;

import io.lockstep.sql.SqlError;
import java.util.concurrent.Executor;

/**
 * Decides which projector and view replicas this process may load, so that one which ends the process cannot do so at
 * every start. Once a decision is {@link Run}, it does not change. Thread-safe.
 */
public interface ReplicaAdmission {
    ReplicaAdmission UNRESTRICTED = _ -> new Run();

    /** What a role does with its replicas of one dataflow. */
    sealed interface Decision {}

    record Run() implements Decision {}

    /** The replica must not be loaded yet. It keeps its stored state, reports nothing, and has not caught up. */
    record Wait() implements Decision {}

    /** The replica deletes its stored state without loading it, reports {@code failure}, and counts as caught up. */
    record Quarantine(SqlError failure) implements Decision {}

    Decision getDecision(DataflowDefinition definition);

    /** Runs {@code listener} on {@code loop} after a decision has changed. */
    default void addListener(Executor loop, Runnable listener) {}
}
