package io.lockstep.protocol.shard;

import java.util.List;

/** A log entry that cuts must omit until they cover its dependencies. */
public record DependentEntry(long term, long index, List<Dependency> dependencies) {}
