package io.lockstep.testing.faults.check;

/** Checks a history against one promise. */
interface Checker {
    void checkHistory(History history, Violations violations);
}
