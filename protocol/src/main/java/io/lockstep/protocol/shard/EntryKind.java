package io.lockstep.protocol.shard;

/** The kinds of a shard's log entries. {@link EntryFormat} describes their payloads. */
public enum EntryKind {
    /** An entry of Raft itself, which has no payload. */
    EMPTY(0),
    CATALOG_VERSION(1),
    TRANSACTION(2),
    /** A transaction that also commits provisional schema changes. */
    SCHEMA_TRANSACTION(3);

    private final byte code;

    EntryKind(int code) {
        this.code = (byte) code;
    }

    public static EntryKind fromPayload(byte[] payload) {
        return fromPayload(payload, 0, payload.length);
    }

    public static EntryKind fromPayload(byte[] array, int offset, int length) {
        if (length == 0) {
            return EMPTY;
        }
        return switch (array[offset]) {
            case 1 -> CATALOG_VERSION;
            case 2 -> TRANSACTION;
            case 3 -> SCHEMA_TRANSACTION;
            default -> throw new IllegalStateException("unknown log entry kind " + array[offset]);
        };
    }

    /** Returns whether the payload is a header and a sequence of changes. */
    public boolean hasChanges() {
        return switch (this) {
            case EMPTY, CATALOG_VERSION -> false;
            case TRANSACTION, SCHEMA_TRANSACTION -> true;
        };
    }

    /** Returns the first byte of the payload. */
    byte code() {
        return code;
    }
}
