package io.lockstep.protocol.stream;

import static java.util.Objects.requireNonNull;

import io.lockstep.runtime.codec.ByteReader;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.runtime.codec.CodecException;
import io.lockstep.sql.SqlError;
import org.jspecify.annotations.Nullable;

/**
 * The value of an error row. Its bytes identify the row, which a later release must be able to retract. So this format
 * never changes, even if {@link SqlError} gains a field.
 */
public final class ErrorRowCodec {
    private static final byte HEADER = 10;

    ErrorRowCodec() {}

    public byte[] encode(SqlError error) {
        ByteWriter output = new ByteWriter();
        output.writeByte(HEADER);
        writeText(output, error.sqlState());
        writeText(output, error.message());
        writeText(output, error.detail());
        writeText(output, error.hint());
        output.writeSignedVarLong(error.position());
        writeText(output, error.context());
        writeText(output, error.table());
        writeText(output, error.column());
        writeText(output, error.constraint());
        return output.toByteArray();
    }

    public SqlError decode(byte[] bytes) {
        return read(new ByteReader(bytes));
    }

    public SqlError read(ByteReader input) {
        byte header = input.readByte();
        if (header != HEADER) {
            throw new CodecException("an error row starts with " + header + ", expected " + HEADER);
        }
        return new SqlError(
                requireNonNull(readText(input)),
                requireNonNull(readText(input)),
                readText(input),
                readText(input),
                (int) input.readSignedVarLong(),
                readText(input),
                readText(input),
                readText(input),
                readText(input));
    }

    private static void writeText(ByteWriter output, @Nullable String text) {
        output.writeBoolean(text != null);
        if (text != null) {
            output.writeString(text);
        }
    }

    private static @Nullable String readText(ByteReader input) {
        return input.readBoolean() ? input.readString() : null;
    }
}
