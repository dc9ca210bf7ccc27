package io.lockstep.testing.faults.check;

import io.lockstep.testing.faults.history.QueryResult;
import io.lockstep.testing.faults.history.Read;
import io.lockstep.testing.faults.history.Write;
import java.util.Collections;
import java.util.List;

/** P1: each acknowledged write is in the final tables, and in every view through every node, exactly once. */
final class DurabilityChecker implements Checker {
    @Override
    public void checkHistory(History history, Violations violations) {
        for (Write write : history.listOperations(Write.class)) {
            List<Long> versions = history.listCommittedVersions(write);
            if (write.wasAcknowledged()) {
                violations.countCheck();
            }
            if (versions.size() > 1 || (write.wasAcknowledged() && !versions.contains(write.version()))) {
                violations.addViolation("the final state has the write at versions " + versions, write);
            } else if (write.shardId() != Write.UNKNOWN
                    && write.shardId() != history.getAccount(write.accountId()).shardId()) {
                violations.addViolation("commit_position and shard_of name different shards", write);
            }
        }
        history.accounts().keySet().forEach(accountId -> checkEntries(history, accountId, violations));
        checkFinalReads(history, violations);
    }

    private static void checkEntries(History history, long accountId, Violations violations) {
        AccountLog account = history.getAccount(accountId);
        for (long version = 1; account.hasVersion(version); version++) {
            AccountLog.Entry entry = account.getEntry(version);
            Write write = history.findWrite(entry.writeId());
            if (write == null || write.accountId() != accountId || write.targetId() != entry.targetId()) {
                violations.addViolation("no client wrote this entry of account " + accountId, entry);
            } else if (entry.version() != version || account.getMaxIndex(version) < account.getMinIndex(version - 1)) {
                violations.addViolation("the write does not follow version " + (version - 1), write);
            }
        }
    }

    private static void checkFinalReads(History history, Violations violations) {
        LedgerModel model = new LedgerModel(history);
        List<Read> finalReads = history.listOperations(Read.class).stream()
                .filter(read -> read.mode() == Read.Mode.FINAL)
                .toList();
        if (finalReads.isEmpty()) {
            violations.addViolation("the history is incomplete", "no final read of a view");
        }
        for (Read read : finalReads) {
            if (!read.call().hasSucceeded()) {
                violations.addViolation("a view is unreadable after all faults have ended", read);
            }
            for (QueryResult result : read.results()) {
                model.findDifference(
                                result, Collections.nCopies(result.positions().size(), Long.MAX_VALUE))
                        .ifPresent(difference -> violations.addViolation(difference, read));
            }
        }
    }
}
