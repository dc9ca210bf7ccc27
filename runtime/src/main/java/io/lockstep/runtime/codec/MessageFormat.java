package io.lockstep.runtime.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lockstep.runtime.Message;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The format of any {@link Message}: its class name relative to the root package (empty for null), then the record. */
final class MessageFormat implements Format {
    private static final String ROOT_PACKAGE = "io.lockstep.";

    private record MessageType(byte[] name, Format format) {}

    private final Map<Class<?>, MessageType> typesByClass = new ConcurrentHashMap<>();
    private final Map<String, Format> formatsByName = new ConcurrentHashMap<>();

    @Override
    public void write(ByteWriter output, @Nullable Object value) {
        if (value == null) {
            output.writeString("");
            return;
        }
        MessageType type = typesByClass.computeIfAbsent(value.getClass(), MessageFormat::describeType);
        output.writeLengthPrefixed(type.name());
        type.format().write(output, value);
    }

    @Override
    public @Nullable Object read(ByteReader input) {
        String name = input.readString();
        return name.isEmpty()
                ? null
                : formatsByName.computeIfAbsent(name, MessageFormat::loadFormat).read(input);
    }

    private static MessageType describeType(Class<?> type) {
        return new MessageType(type.getName().substring(ROOT_PACKAGE.length()).getBytes(UTF_8), Formats.forType(type));
    }

    private static Format loadFormat(String name) {
        try {
            // Not initialized, so a peer cannot run the code of a class that is not a message.
            return Formats.forType(Class.forName(ROOT_PACKAGE + name, false, Message.class.getClassLoader())
                    .asSubclass(Message.class));
        } catch (ClassNotFoundException | ClassCastException e) {
            throw new CodecException("unknown message type " + name, e);
        }
    }
}
