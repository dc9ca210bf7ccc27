package io.lockstep.cli.follow;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Decodes version 1 of PostgreSQL's logical replication messages, which sends each transaction whole, in the order of commits. */
final class PgOutput {
    private static final Instant EPOCH = Instant.parse("2000-01-01T00:00:00Z");

    sealed interface Message {}

    /** {@code commitLsn} is the start of the transaction's commit record. */
    record Begin(long commitLsn, int transactionId) implements Message {}

    record Commit(long endLsn, Instant time) implements Message {}

    /** From a keepalive: every transaction that commits before {@code lsn} has been sent. */
    record Progress(long lsn) implements Message {}

    record Column(String name, long typeOid, int typmod) {}

    /**
     * Precedes the first change of a table in a stream, and the first after each change of its definition. Changes of a partition are
     * sent as those of its root, and the partition's own message follows that of the root.
     */
    record Relation(long oid, boolean hasFullIdentity, List<Column> columns) implements Message {}

    /** An insert or update has a {@code newRow}. A deletion has an {@code oldRow}, as has an update that may change the key. */
    record Change(long oid, @Nullable Row oldRow, @Nullable Row newRow) implements Message {}

    record Truncate(List<Long> oids) implements Message {}

    private PgOutput() {}

    /** Returns null for a message that describes a type or a replication origin. */
    static @Nullable Message decodeMessage(ByteBuffer input) {
        char kind = (char) input.get();
        return switch (kind) {
            case 'B' -> {
                long commitLsn = input.getLong();
                skipBytes(input, Long.BYTES); // The time of the commit.
                yield new Begin(commitLsn, input.getInt());
            }
            case 'C' -> {
                skipBytes(input, 1 + Long.BYTES); // The flags and the start of the commit record.
                yield new Commit(input.getLong(), EPOCH.plus(input.getLong(), ChronoUnit.MICROS));
            }
            case 'R' -> decodeRelation(input);
            case 'I', 'U', 'D' -> decodeChange(input);
            case 'T' -> {
                int tableCount = input.getInt();
                skipBytes(input, 1); // The options. The message lists the tables that CASCADE has added.
                yield new Truncate(IntStream.range(0, tableCount)
                        .mapToObj(_ -> readOid(input))
                        .toList());
            }
            case 'Y', 'O' -> null;
            default -> throw new IllegalArgumentException("unknown replication message '" + kind + "'");
        };
    }

    private static Relation decodeRelation(ByteBuffer input) {
        long oid = readOid(input);
        var _ = readString(input); // The schema.
        var _ = readString(input); // The name.
        boolean hasFullIdentity = input.get() == 'f';
        List<Column> columns = new ArrayList<>();
        for (int remainingCount = input.getShort(); remainingCount > 0; remainingCount--) {
            skipBytes(input, 1); // Whether the column is in the replica identity.
            columns.add(new Column(readString(input), readOid(input), input.getInt()));
        }
        return new Relation(oid, hasFullIdentity, columns);
    }

    private static Change decodeChange(ByteBuffer input) {
        long oid = readOid(input);
        Row oldRow = null;
        Row newRow = null;
        while (input.hasRemaining()) {
            byte kind = input.get();
            if (kind == 'N') {
                newRow = decodeRow(input, false).completeFrom(oldRow);
            } else {
                oldRow = decodeRow(input, kind == 'K');
            }
        }
        return new Change(oid, oldRow, newRow);
    }

    /** A row that {@code isKey} has null for each other column, whose value is therefore unknown. */
    private static Row decodeRow(ByteBuffer input, boolean isKey) {
        Row row = new Row(new String[input.getShort()], new BitSet(0));
        for (int i = 0; i < row.values().length; i++) {
            byte kind = input.get();
            if (kind == 't') {
                row.values()[i] = readText(input, input.getInt());
            } else if (kind == 'u' || isKey) {
                row.unchangedIndexes().set(i);
            }
        }
        return row;
    }

    private static long readOid(ByteBuffer input) {
        return Integer.toUnsignedLong(input.getInt());
    }

    private static String readString(ByteBuffer input) {
        int length = 0;
        while (input.get(input.position() + length) != 0) {
            length++;
        }
        String text = readText(input, length);
        skipBytes(input, 1);
        return text;
    }

    private static String readText(ByteBuffer input, int length) {
        byte[] bytes = new byte[length];
        input.get(bytes);
        return new String(bytes, UTF_8);
    }

    private static void skipBytes(ByteBuffer input, int count) {
        input.position(input.position() + count);
    }
}
