package io.lockstep.pgwire;

import io.lockstep.runtime.Connection;
import io.lockstep.runtime.codec.ByteReader;
import io.lockstep.runtime.codec.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** Records what the server writes. */
final class FakeConnection implements Connection {
    record Reply(char type, byte[] body) {}

    final ByteWriter written = new ByteWriter();
    int writeCount;
    boolean writable = true;
    boolean reading = true;
    boolean loopback = true;
    boolean encrypted;
    boolean closed;

    List<Reply> takeReplies() {
        List<Reply> replies = new ArrayList<>();
        for (ByteReader in = new ByteReader(written.toByteArray()); in.hasRemaining(); ) {
            replies.add(new Reply((char) in.readByte(), in.readBytes(in.readInt() - Integer.BYTES)));
        }
        written.reset();
        return replies;
    }

    String takeReplyTypes() {
        return takeReplies().stream().map(reply -> String.valueOf(reply.type)).collect(Collectors.joining());
    }

    @Override
    public int lane() {
        return 0;
    }

    @Override
    public void write(byte[] bytes, int offset, int length) {
        written.writeBytes(bytes, offset, length);
        writeCount++;
    }

    @Override
    public boolean isWritable() {
        return writable;
    }

    @Override
    public void setReading(boolean enabled) {
        reading = enabled;
    }

    @Override
    public boolean isLoopback() {
        return loopback;
    }

    @Override
    public boolean supportsTls() {
        return true;
    }

    @Override
    public void startTls() {
        encrypted = true;
    }

    @Override
    public void close() {
        closed = true;
    }
}
