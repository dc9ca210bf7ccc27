package io.lockstep.testing.faults.check;

import static java.util.Objects.requireNonNull;

import io.lockstep.testing.faults.history.Read;

/** P2: a read that carries the token of an acknowledgement includes that write. */
final class TokenReadChecker implements Checker {
    @Override
    public void checkHistory(History history, Violations violations) {
        for (Read read : history.listOperations(Read.class)) {
            if (read.mode() == Read.Mode.TOKEN) {
                RequiredPositions required = new RequiredPositions(history);
                required.addOperation(requireNonNull(history.findWrite(read.tokenWriteId())));
                required.checkRead(read, violations);
            }
        }
    }
}
