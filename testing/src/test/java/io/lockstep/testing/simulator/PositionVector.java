package io.lockstep.testing.simulator;

import com.google.common.base.Splitter;
import com.google.common.collect.Streams;
import io.lockstep.testing.simulator.LogObserver.ShardPosition;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** One log index per shard. */
record PositionVector(List<Long> indexes) {
    static PositionVector createUniform(int shardCount, long index) {
        return new PositionVector(Collections.nCopies(shardCount, index));
    }

    static PositionVector parse(String text) {
        return new PositionVector(Splitter.on(',')
                .trimResults()
                .splitToStream(text)
                .map(Long::valueOf)
                .toList());
    }

    boolean covers(ShardPosition position) {
        return indexes.get(position.shardId()) >= position.index();
    }

    boolean covers(PositionVector other) {
        for (int shardId = 0; shardId < indexes.size(); shardId++) {
            if (indexes.get(shardId) < other.indexes.get(shardId)) {
                return false;
            }
        }
        return true;
    }

    PositionVector merge(ShardPosition position) {
        List<Long> merged = new ArrayList<>(indexes);
        merged.set(position.shardId(), Math.max(indexes.get(position.shardId()), position.index()));
        return new PositionVector(merged);
    }

    PositionVector merge(PositionVector other) {
        return new PositionVector(
                Streams.zip(indexes.stream(), other.indexes.stream(), Long::max).toList());
    }

    @Override
    public String toString() {
        return indexes.toString();
    }
}
