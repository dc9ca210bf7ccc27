package io.lockstep.protocol.shard;

import io.lockstep.runtime.Address;
import io.lockstep.runtime.Endpoint;
import io.lockstep.runtime.Message;
import io.lockstep.runtime.async.CoalescingTask;
import io.lockstep.runtime.codec.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Collects the entries that one loop iteration produces for one destination, and sends them as one message. The entries
 * are flat bytes. Large arrays and rare objects travel beside them, by reference and in order of use.
 *
 * @param <T> the type of the rare objects
 */
abstract class BatchWriter<T> {
    /** An array of this size or more is an attachment. */
    static final int MIN_ATTACHMENT_BYTES = 4 << 10;

    /** Bounds the receiver's work per message, and the memory that one waiting request keeps reachable. */
    private static final int FULL_BATCH_BYTES = 16 << 10;

    private static final int MAX_IDLE_BUFFER_BYTES = 4 << 10;

    final ByteWriter output = new ByteWriter();
    final Address destination;
    private final Endpoint endpoint;
    private final CoalescingTask flushTask;
    private @Nullable List<byte[]> attachments;
    private @Nullable List<T> objects;
    private long externalBytes;

    BatchWriter(Endpoint endpoint, Address destination) {
        this.endpoint = endpoint;
        this.destination = destination;
        this.flushTask = new CoalescingTask(endpoint.loop()::executeAfterEvents, this::flush);
    }

    abstract Message createMessage(byte[] entries, @Nullable List<byte[]> attachments, @Nullable List<T> objects);

    final void writeArray(byte[] array) {
        output.writeVarInt(array.length);
        if (array.length < MIN_ATTACHMENT_BYTES) {
            output.writeBytes(array);
        } else {
            attachments = Objects.requireNonNullElseGet(attachments, ArrayList::new);
            attachments.add(array);
            externalBytes += array.length;
        }
    }

    final void writeObject(T object, long estimatedBytes) {
        objects = Objects.requireNonNullElseGet(objects, ArrayList::new);
        objects.add(object);
        externalBytes += estimatedBytes;
    }

    final void finishEntry() {
        if (output.size() + externalBytes >= FULL_BATCH_BYTES) {
            flush();
        } else {
            flushTask.schedule();
        }
    }

    private void flush() {
        if (output.size() > 0) {
            Message message = createMessage(output.toByteArray(), attachments, objects);
            output.resetAndTrim(MAX_IDLE_BUFFER_BYTES);
            attachments = null;
            objects = null;
            externalBytes = 0;
            endpoint.send(destination, message);
        }
    }
}
