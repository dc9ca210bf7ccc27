package io.lockstep.pgwire;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.plan.ResultColumn;
import io.lockstep.sql.type.AsciiWriter;
import io.lockstep.sql.type.BinaryFormat;
import io.lockstep.sql.type.SqlType;
import io.lockstep.sql.type.TextFormat;
import java.time.ZoneId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Encodes the messages that a server sends. Each is a type byte, a length that includes itself, and a body. */
public final class BackendMessages {
    /** Drivers recognize this error by the name of PostgreSQL's routine, and then prepare the statement again. */
    public static final SqlError CHANGED_RESULT_TYPE =
            new SqlError(SqlState.FEATURE_NOT_SUPPORTED, "cached plan must not change result type");

    private BackendMessages() {}

    public static void writeParseComplete(ByteWriter out) {
        writeEmptyMessage(out, '1');
    }

    public static void writeBindComplete(ByteWriter out) {
        writeEmptyMessage(out, '2');
    }

    public static void writeCloseComplete(ByteWriter out) {
        writeEmptyMessage(out, '3');
    }

    public static void writeNoData(ByteWriter out) {
        writeEmptyMessage(out, 'n');
    }

    public static void writePortalSuspended(ByteWriter out) {
        writeEmptyMessage(out, 's');
    }

    public static void writeEmptyQueryResponse(ByteWriter out) {
        writeEmptyMessage(out, 'I');
    }

    public static void writeCopyDone(ByteWriter out) {
        writeEmptyMessage(out, 'c');
    }

    /** Writes ReadyForQuery with the status I (idle), T (in a transaction block) or E (in a failed one). */
    public static void writeReadyForQuery(ByteWriter out, char transactionStatus) {
        out.writeByte('Z');
        out.writeInt(Integer.BYTES + 1);
        out.writeByte(transactionStatus);
    }

    public static void writeCommandComplete(ByteWriter out, String tag) {
        int start = beginMessage(out, 'C');
        writeString(out, tag);
        endMessage(out, start);
    }

    /** Writes a tag such as {@code SELECT 20}, without allocating. {@code command} is ASCII. */
    public static void writeCommandComplete(ByteWriter out, String command, long rowCount) {
        int start = beginMessage(out, 'C');
        checkArgument(tryWriteAscii(out, command), "command tag %s is not ASCII", command);
        out.writeByte(' ');
        out.setSize(AsciiWriter.writeLong(out.reserve(AsciiWriter.MAX_LENGTH), out.size(), rowCount));
        out.writeByte(0);
        endMessage(out, start);
    }

    public static void writeParameterStatus(ByteWriter out, String name, String value) {
        int start = beginMessage(out, 'S');
        writeString(out, name);
        writeString(out, value);
        endMessage(out, start);
    }

    /** Writes a {@code value} that is already encoded, and has no zero byte. */
    public static void writeParameterStatus(ByteWriter out, String name, ByteWriter value) {
        int start = beginMessage(out, 'S');
        writeString(out, name);
        out.writeBytes(value.array(), 0, value.size());
        out.writeByte(0);
        endMessage(out, start);
    }

    public static void writeBackendKeyData(ByteWriter out, int processId, int secretKey) {
        int start = beginMessage(out, 'K');
        out.writeInt(processId);
        out.writeInt(secretKey);
        endMessage(out, start);
    }

    public static void writeParameterDescription(ByteWriter out, List<SqlType> types) {
        int start = beginMessage(out, 't');
        out.writeShort(types.size());
        types.forEach(type -> out.writeInt(type.oid()));
        endMessage(out, start);
    }

    public static void writeRowDescription(ByteWriter out, List<ResultColumn> fields, FormatCodes formats) {
        int start = beginMessage(out, 'T');
        out.writeShort(fields.size());
        for (int i = 0; i < fields.size(); i++) {
            ResultColumn field = fields.get(i);
            writeString(out, field.name());
            out.writeInt(field.relationId());
            out.writeShort(field.attributeNumber());
            out.writeInt(field.type().oid());
            out.writeShort(field.type().length());
            out.writeInt(field.type().getPublicTypmod());
            out.writeShort(formats.isBinary(i) ? 1 : 0);
        }
        endMessage(out, start);
    }

    public static void writeDataRow(
            ByteWriter out, Object[] row, List<ResultColumn> fields, FormatCodes formats, ZoneId timeZone) {
        int start = beginMessage(out, 'D');
        try {
            writeTuple(out, row, fields, formats, timeZone);
        } catch (RuntimeException e) {
            // A partial message would desynchronize the client.
            out.setSize(start - 1);
            throw e;
        }
        endMessage(out, start);
    }

    /** Writes a field count and length-prefixed values, the layout of both DataRow and binary COPY. */
    public static void writeTuple(
            ByteWriter out, Object[] row, List<ResultColumn> fields, FormatCodes formats, ZoneId timeZone) {
        out.writeShort(fields.size());
        for (int i = 0; i < fields.size(); i++) {
            if (row[i] == null) {
                out.writeInt(-1);
                continue;
            }
            SqlType type = fields.get(i).type();
            int start = out.size() + Integer.BYTES;
            out.writeInt(0);
            if (formats.isBinary(i)) {
                BinaryFormat.write(out, row[i], type);
            } else {
                TextFormat.write(out, row[i], type, timeZone);
            }
            out.setInt(start - Integer.BYTES, out.size() - start);
        }
    }

    public static void writeNotice(ByteWriter out, String severity, SqlError notice) {
        writeFields(out, 'N', severity, notice);
    }

    public static void writeCopyOutResponse(ByteWriter out, boolean isBinary, int columnCount) {
        writeCopyResponse(out, 'H', isBinary, columnCount);
    }

    public static void writeCopyData(ByteWriter out, ByteWriter data) {
        int start = beginMessage(out, 'd');
        out.writeBytes(data.array(), 0, data.size());
        endMessage(out, start);
    }

    static void writeCopyInResponse(ByteWriter out, boolean isBinary, int columnCount) {
        writeCopyResponse(out, 'G', isBinary, columnCount);
    }

    static void writeError(ByteWriter out, String severity, SqlError error) {
        writeFields(out, 'E', severity, error);
    }

    static void writeAuthentication(ByteWriter out, int code, String data) {
        int start = beginMessage(out, 'R');
        out.writeInt(code);
        out.writeBytes(data.getBytes(UTF_8));
        endMessage(out, start);
    }

    static void writeNegotiateProtocolVersion(ByteWriter out, int version, List<String> unknownExtensions) {
        int start = beginMessage(out, 'v');
        out.writeInt(version);
        out.writeInt(unknownExtensions.size());
        unknownExtensions.forEach(name -> writeString(out, name));
        endMessage(out, start);
    }

    private static void writeCopyResponse(ByteWriter out, char type, boolean isBinary, int columnCount) {
        int start = beginMessage(out, type);
        out.writeBoolean(isBinary);
        out.writeShort(columnCount);
        for (int i = 0; i < columnCount; i++) {
            out.writeShort(isBinary ? 1 : 0);
        }
        endMessage(out, start);
    }

    private static void writeFields(ByteWriter out, char type, String severity, SqlError error) {
        int start = beginMessage(out, type);
        writeField(out, 'S', severity);
        writeField(out, 'V', severity);
        writeField(out, 'C', error.sqlState());
        writeField(out, 'M', error.message());
        writeField(out, 'D', error.detail());
        writeField(out, 'H', error.hint());
        writeField(out, 'P', error.position() > 0 ? Integer.toString(error.position()) : null);
        writeField(out, 'W', error.context());
        writeField(out, 't', error.table());
        writeField(out, 'c', error.column());
        writeField(out, 'n', error.constraint());
        writeField(out, 'R', error.equals(CHANGED_RESULT_TYPE) ? "RevalidateCachedQuery" : null);
        out.writeByte(0);
        endMessage(out, start);
    }

    private static void writeField(ByteWriter out, char code, @Nullable String value) {
        if (value != null) {
            out.writeByte(code);
            writeString(out, value);
        }
    }

    private static void writeString(ByteWriter out, String value) {
        if (!tryWriteAscii(out, value)) {
            out.writeBytes(value.replace('\0', '?').getBytes(UTF_8));
        }
        out.writeByte(0);
    }

    /** Returns false, having written nothing, if {@code value} has a zero or non-ASCII character. */
    private static boolean tryWriteAscii(ByteWriter out, String value) {
        byte[] array = out.reserve(value.length());
        int offset = out.size();
        for (int i = 0; i < value.length(); i++) {
            char character = value.charAt(i);
            if (character == 0 || character > Ascii.MAX) {
                return false;
            }
            array[offset + i] = (byte) character;
        }
        out.setSize(offset + value.length());
        return true;
    }

    private static void writeEmptyMessage(ByteWriter out, char type) {
        out.writeByte(type);
        out.writeInt(Integer.BYTES);
    }

    /** Returns the offset of the length, for {@link #endMessage}. */
    private static int beginMessage(ByteWriter out, char type) {
        writeEmptyMessage(out, type);
        return out.size() - Integer.BYTES;
    }

    private static void endMessage(ByteWriter out, int lengthOffset) {
        out.setInt(lengthOffset, out.size() - lengthOffset);
    }
}
