package io.lockstep.testing.faults.check;

import io.lockstep.testing.faults.history.Operation;
import io.lockstep.testing.faults.history.QueryResult;
import io.lockstep.testing.faults.history.Read;
import io.lockstep.testing.faults.history.Write;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/** For each shard, the log index that a later read must include. */
final class RequiredPositions {
    private final History history;
    private long[] indexes = new long[0];

    RequiredPositions(History history) {
        this.history = history;
    }

    /** Adds what {@code operation} wrote or read, if it succeeded. */
    void addOperation(Operation operation) {
        if (operation instanceof Write write && write.wasAcknowledged()) {
            addVersion(write.accountId(), write.version());
        } else if (operation instanceof Read read && read.call().hasSucceeded()) {
            for (QueryResult result : read.results()) {
                for (int shardId = result.positions().size() - 1; shardId >= 0; shardId--) {
                    addPosition(shardId, result.positions().get(shardId));
                }
                result.listObservations().forEach(seen -> addVersion(seen.accountId(), seen.version()));
            }
        }
    }

    void addVersion(long accountId, long version) {
        AccountLog account = history.getAccount(accountId);
        if (account.hasVersion(version)) {
            addPosition(account.shardId(), account.getMinIndex(version));
        }
    }

    RequiredPositions copyPositions() {
        RequiredPositions copy = new RequiredPositions(history);
        copy.indexes = indexes.clone();
        return copy;
    }

    /** Describes the first shard on which {@code positions} is behind. */
    Optional<String> findLag(List<Long> positions) {
        for (int shardId = 0; shardId < indexes.length; shardId++) {
            if (positions.get(shardId) < indexes[shardId]) {
                return Optional.of("shard %d is at index %d, expected at least %d"
                        .formatted(shardId, positions.get(shardId), indexes[shardId]));
            }
        }
        return Optional.empty();
    }

    void checkRead(Read read, Violations violations) {
        for (QueryResult result : read.results()) {
            if (result.hasCut() && indexes.length > 0) {
                violations.countCheck();

                findLag(result.positions()).ifPresent(lag -> violations.addViolation(lag, read));
            }
        }
    }

    private void addPosition(int shardId, long logIndex) {
        if (shardId >= indexes.length) {
            indexes = Arrays.copyOf(indexes, shardId + 1);
        }
        indexes[shardId] = Math.max(indexes[shardId], logIndex);
    }
}
