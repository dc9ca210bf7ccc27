package io.lockstep.pgwire;

import io.lockstep.sql.type.SqlType;
import io.lockstep.sql.type.ValueCosts;
import java.time.ZoneId;
import java.util.List;

/** A Bind message, decoded in steps because its values need the statement's types. Read its parts in order. */
public final class BindMessage {
    private static final int NULL_LENGTH = -1;

    private final MessageReader body;
    private String portalName = "";
    private String statementName = "";
    private int valueBytes;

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

    /** Decodes the parameters. It charges the work meter, and may be called again after an interruption. */
    public Object[] readParameters(List<SqlType> types, ZoneId timeZone) {
        body.rewind(valueBytes);
        ValueCosts.chargeEncodedRow(valueBytes);
        FormatCodes formats = FormatCodes.read(body);
        int count = body.readUnsignedShort();
        formats.checkCount(count, "parameter");
        if (count != types.size()) {
            throw MessageReader.createViolation("bind message supplies " + count
                    + " parameters, but prepared statement \"" + statementName + "\" requires " + types.size());
        }
        Object[] values = new Object[count];
        for (int i = 0; i < count; i++) {
            int length = body.readInt();
            if (length != NULL_LENGTH) {
                values[i] = ValueDecoder.decode(
                        body.array(), body.skip(length), length, types.get(i), formats.isBinary(i), timeZone);
            }
        }
        ValueCosts.chargeRow(values);
        return values;
    }

    public FormatCodes readResultFormats(int columnCount) {
        FormatCodes formats = FormatCodes.read(body);
        body.expectEnd();
        if (columnCount == 0) {
            return FormatCodes.TEXT;
        }
        formats.checkCount(columnCount, "result");
        return formats;
    }
}
