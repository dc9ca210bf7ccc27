package io.lockstep.projector.input;

/** A reusable reference to one change of a table row, whose key and images lie in one array. */
final class RowChange {
    /** The length of the image that an insertion or a deletion lacks. */
    static final int ABSENT = -1;

    private static final byte[] NO_BYTES = {};

    byte[] bytes = NO_BYTES;
    int keyOffset;
    int keyLength;
    int beforeOffset;
    int beforeLength;
    int afterOffset;
    int afterLength;

    /** Releases the array, which may be large. */
    void clear() {
        bytes = NO_BYTES;
    }
}
