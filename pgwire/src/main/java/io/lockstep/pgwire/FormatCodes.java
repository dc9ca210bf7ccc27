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

    /** Validates the next {@code count} codes of {@code body}, and returns their offset. */
    static int skipCodes(MessageReader body, int count) {
        int offset = body.skip(0);
        for (int i = 0; i < count; i++) {
            int code = body.readUnsignedShort();
            if (code > 1) {
                throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, "unsupported format code: " + code);
            }
        }
        return offset;
    }

    /** Decodes {@code count} validated codes. Returns {@code candidate} if it has the same ones. */
    static FormatCodes decode(byte[] codes, int offset, int count, FormatCodes candidate) {
        if (count <= 1) {
            return count == 1 && isBinary(codes, offset, 0) ? BINARY : TEXT;
        }
        boolean isEqual = candidate.binaryFlags.length == count;
        for (int i = 0; isEqual && i < count; i++) {
            isEqual = candidate.binaryFlags[i] == isBinary(codes, offset, i);
        }
        if (isEqual) {
            return candidate;
        }
        boolean[] binaryFlags = new boolean[count];
        for (int i = 0; i < count; i++) {
            binaryFlags[i] = isBinary(codes, offset, i);
        }
        return new FormatCodes(binaryFlags);
    }

    static boolean isBinary(byte[] codes, int offset, int index) {
        return codes[offset + Short.BYTES * index + 1] == 1;
    }

    public boolean isBinary(int index) {
        return binaryFlags[binaryFlags.length == 1 ? 0 : index];
    }

    /** Returns whether these codes fit any number of values. */
    public boolean isUniform() {
        return binaryFlags.length == 1;
    }

    static void checkCount(int codeCount, int valueCount, String kind) {
        if (codeCount > 1 && codeCount != valueCount) {
            throw MessageReader.createViolation(
                    "bind message has " + codeCount + " " + kind + " formats for " + valueCount + " values");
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
}
