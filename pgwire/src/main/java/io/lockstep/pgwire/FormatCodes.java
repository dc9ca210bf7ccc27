package io.lockstep.pgwire;

import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Which of a statement's parameters or result columns use the binary format. */
public final class FormatCodes {
    public static final FormatCodes TEXT = new FormatCodes(new boolean[] {false});
    public static final FormatCodes BINARY = new FormatCodes(new boolean[] {true});

    /** A single element applies to all values. */
    private final boolean[] binaryFlags;

    private FormatCodes(boolean[] binaryFlags) {
        this.binaryFlags = binaryFlags;
    }

    static FormatCodes read(MessageReader body) {
        int count = body.readUnsignedShort();
        if (count <= 1) {
            return count == 1 && readIsBinary(body) ? BINARY : TEXT;
        }
        boolean[] binaryFlags = new boolean[count];
        for (int i = 0; i < count; i++) {
            binaryFlags[i] = readIsBinary(body);
        }
        return new FormatCodes(binaryFlags);
    }

    public boolean isBinary(int index) {
        return binaryFlags[binaryFlags.length == 1 ? 0 : index];
    }

    void checkCount(int valueCount, String kind) {
        if (binaryFlags.length != 1 && binaryFlags.length != valueCount) {
            throw MessageReader.createViolation(
                    "bind message has " + binaryFlags.length + " " + kind + " formats for " + valueCount + " values");
        }
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return this == other || (other instanceof FormatCodes codes && Arrays.equals(binaryFlags, codes.binaryFlags));
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(binaryFlags);
    }

    private static boolean readIsBinary(MessageReader body) {
        int code = body.readUnsignedShort();
        if (code > 1) {
            throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, "unsupported format code: " + code);
        }
        return code == 1;
    }
}
