package io.lockstep.testing.differential;

import com.google.common.base.Ascii;

/** The values of {@code lockstep.atomicity}. */
enum Atomicity {
    TRANSACTION,
    SINGLE_KEY,
    PER_KEY;

    String toSetting() {
        return "lockstep.atomicity=" + Ascii.toLowerCase(name());
    }
}
