package io.lockstep.pgwire;

import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.sql.type.SqlType;
import io.lockstep.sql.type.ValueCosts;
import io.lockstep.storage.RowCodec;
import java.time.ZoneId;
import java.util.List;

/** A Bind message, decoded in steps because its values need the statement's types. Read its parts in order. */
public final class BindMessage {
    private static final int NULL_LENGTH = -1;

    private final MessageReader body;
    private String portalName = "";
    private String statementName = "";
    private int valueBytes;
    private int formatCount;
    private int formatsOffset;

    BindMessage(MessageReader body) {
        this.body = body;
    }

    BindMessage readHeader(StringCache strings) {
        portalName = body.readString(strings);
        statementName = body.readString(strings);
        valueBytes = body.remaining();
        return this;
    }

    /** Returns a copy that stays valid after the dispatch of this message. */
    public BindMessage detach() {
        BindMessage detached = new BindMessage(body.detach(valueBytes));
        detached.portalName = portalName;
        detached.statementName = statementName;
        detached.valueBytes = valueBytes;
        return detached;
    }

    /** Returns the size of the parameters and formats. */
    public int valueBytes() {
        return valueBytes;
    }

    public String portalName() {
        return portalName;
    }

    public String statementName() {
        return statementName;
    }

    /** Replaces the content of {@code parameters}. It charges the work meter, and may be called again after an interruption. */
    public void readParameters(List<SqlType> types, ZoneId timeZone, PackedParameters parameters) {
        ValueCosts.chargeEncodedRow(valueBytes);
        if (valueBytes > PackedParameters.MAX_SMALL_BYTES || !tryPackValues(types, timeZone, parameters.startRow())) {
            parameters.setValues(decodeValues(types, timeZone));
        }
    }

    /** Returns {@code previous}, which saves an allocation, if the formats are equal to it. */
    public FormatCodes readResultFormats(int columnCount, FormatCodes previous) {
        int count = body.readUnsignedShort();
        int offset = FormatCodes.skipCodes(body, count);
        body.expectEnd();
        if (columnCount == 0) {
            return FormatCodes.TEXT;
        }
        FormatCodes.checkCount(count, columnCount, "result");
        return FormatCodes.decode(body.array(), offset, count, previous);
    }

    /** Returns false if the row is large, which a short text such as {@code 1e100000} can also cause. */
    private boolean tryPackValues(List<SqlType> types, ZoneId timeZone, ByteWriter row) {
        readParameterHeader(types.size());
        for (int i = 0; i < types.size(); i++) {
            int length = body.readInt();
            if (length == NULL_LENGTH) {
                RowCodec.writeValue(row, null);
            } else {
                ValueDecoder.writeField(
                        body.array(), body.skip(length), length, types.get(i), isBinary(i), timeZone, row);
            }
            if (row.size() > PackedParameters.MAX_SMALL_BYTES) {
                return false;
            }
        }
        return true;
    }

    private Object[] decodeValues(List<SqlType> types, ZoneId timeZone) {
        readParameterHeader(types.size());
        Object[] values = new Object[types.size()];
        for (int i = 0; i < values.length; i++) {
            int length = body.readInt();
            if (length != NULL_LENGTH) {
                values[i] = ValueDecoder.decode(
                        body.array(), body.skip(length), length, types.get(i), isBinary(i), timeZone);
            }
        }
        ValueCosts.chargeRow(values);
        return values;
    }

    private void readParameterHeader(int expectedCount) {
        body.rewind(valueBytes);
        formatCount = body.readUnsignedShort();
        formatsOffset = FormatCodes.skipCodes(body, formatCount);
        int count = body.readUnsignedShort();
        FormatCodes.checkCount(formatCount, count, "parameter");
        if (count != expectedCount) {
            throw MessageReader.createViolation("bind message supplies " + count
                    + " parameters, but prepared statement \"" + statementName + "\" requires " + expectedCount);
        }
    }

    private boolean isBinary(int parameterIndex) {
        return formatCount > 0
                && FormatCodes.isBinary(body.array(), formatsOffset, formatCount == 1 ? 0 : parameterIndex);
    }
}
