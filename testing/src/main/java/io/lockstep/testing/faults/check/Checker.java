package io.lockstep.testing.faults.check;

/** Checks a history against one promise. */
interface Checker {
    void checkHistory(History history, Violations violations);

    /** Returns the number of checks below which a history is no evidence for the promise. */
    default int getMinCheckCount() {
        return 100;
    }
}
