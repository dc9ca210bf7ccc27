package io.lockstep.protocol.shard;

/** The kinds of a shard's log entries. {@link EntryFormat} describes their payloads. */
public enum EntryKind {
    /** An entry of Raft itself, which has no payload. */
    EMPTY(0),
    CATALOG_VERSION(1),
    TRANSACTION(2),
    /** A transaction that also commits provisional schema changes. */
    SCHEMA_TRANSACTION(3),
    /** One shard's part of a transaction of several shards. It keeps its locks, and changes no row yet. */
    PREPARE(4),
    /** The home shard's part of such a transaction, and the commit point of all its parts. */
    COMMIT(5),
    /** Ends a prepare entry, and repeats its changes if the transaction has committed. */
    RESOLVE(6);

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
            case 4 -> PREPARE;
            case 5 -> COMMIT;
            case 6 -> RESOLVE;
            default -> throw new IllegalStateException("unknown log entry kind " + array[offset]);
        };
    }

    /** Returns whether the payload is a header and a sequence of changes. */
    public boolean hasChanges() {
        return switch (this) {
            case EMPTY, CATALOG_VERSION -> false;
            case TRANSACTION, SCHEMA_TRANSACTION, PREPARE, COMMIT, RESOLVE -> true;
        };
    }

    /** Returns whether the shard's rows have the entry's changes from its index on. */
    public boolean appliesChanges() {
        return switch (this) {
            case EMPTY, CATALOG_VERSION, PREPARE -> false;
            case TRANSACTION, SCHEMA_TRANSACTION, COMMIT, RESOLVE -> true;
        };
    }

    /** Returns the first byte of the payload. */
    byte code() {
        return code;
    }
}
