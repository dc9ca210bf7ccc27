package io.lockstep.cli.csv;

/** A field that is well formed, but has more than one meaning. */
final class AmbiguousValueException extends IllegalArgumentException {
    private AmbiguousValueException(String message) {
        super(message);
    }

    static void checkUnambiguous(boolean isUnambiguous, String text, String remedy) {
        if (!isUnambiguous) {
            throw new AmbiguousValueException("\"" + text + "\" is ambiguous; " + remedy);
        }
    }
}
