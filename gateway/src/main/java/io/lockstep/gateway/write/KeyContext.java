package io.lockstep.gateway.write;

import io.lockstep.gateway.session.Session;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.sql.packed.PackedContext;
import io.lockstep.sql.packed.PackedExpression;
import io.lockstep.storage.ByteKey;
import java.time.ZoneId;
import java.time.ZoneOffset;

/**
 * Computes keys from the packed parameters of a write. It copies what it needs from the session, so it may be used off
 * the loop.
 */
final class KeyContext extends PackedContext {
    private static final int MAX_IDLE_KEY_BYTES = 1 << 10;

    private final ByteWriter key = new ByteWriter(32);
    private ZoneId timeZone = ZoneOffset.UTC;
    private long transactionTimestamp;

    /** Creates a context for keys that depend on nothing but parameters. */
    KeyContext() {}

    KeyContext(Session session) {
        timeZone = session.settings().timeZone();
        transactionTimestamp = session.coordinator().getTimestamp();
    }

    @Override
    public long getTransactionTimestamp() {
        return transactionTimestamp;
    }

    @Override
    public ZoneId getTimeZone() {
        return timeZone;
    }

    /** Returns the {@link io.lockstep.storage.KeyCodec} form of {@code columns} for the current parameters. */
    byte[] encodeKey(PackedExpression... columns) {
        key.reset();
        for (PackedExpression column : columns) {
            column.writeKey(parameters(), this, key);
        }
        byte[] bytes = key.toByteArray();
        key.resetAndTrim(MAX_IDLE_KEY_BYTES);
        return bytes;
    }

    ByteKey encodeShardKey(PackedExpression shardKey, byte[] packedParameters) {
        setParameters(packedParameters, 0, packedParameters.length);
        try {
            return new ByteKey(encodeKey(shardKey));
        } finally {
            clearParameters();
        }
    }
}
