package io.lockstep.runtime.system.peer;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.primitives.Bytes;
import io.lockstep.runtime.Address;
import io.lockstep.runtime.Endpoint;
import io.lockstep.runtime.Message;
import io.lockstep.runtime.PeerAdmission.Introduction;
import io.lockstep.runtime.VersionRange;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.runtime.codec.Codec;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandler;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import java.security.MessageDigest;
import java.security.SecureRandom;

/**
 * The byte layout of a peer connection. The acceptor sends no message before it has received one.
 *
 * <pre>
 * dialer:   magic (int), lowest and highest version (a byte each), lane (byte), TLS flag (byte)
 * acceptor: lowest and highest version, nonce
 * ... TLS starts here, if flagged. All later data is in frames: length (int), content.
 * dialer:   {@link Hello}
 * acceptor: {@link Welcome}
 * both:     frames of (destination lane and endpoint, source lane and endpoint, message)*
 * </pre>
 *
 * <p>The first two lines are the same in every version. The rest follows the highest version that both sides have.
 *
 * <p>A message with large arrays has a frame of its own. The arrays precede it as attachments, so that neither side
 * copies them whole: the negated length (int), whether the message may be dropped (byte), content.
 */
final class PeerProtocol {
    static final int MAGIC = 0x4C4B5350;
    static final VersionRange VERSIONS = new VersionRange(6, 6);
    static final int PREAMBLE_BYTES = 8;
    static final int ATTACHMENT_HEADER_BYTES = Integer.BYTES + 1;
    static final int NONCE_BYTES = 16;
    static final int CHALLENGE_BYTES = 2 + NONCE_BYTES;
    static final int MAX_HANDSHAKE_FRAME_BYTES = 1024;
    static final int MAX_FRAME_BYTES = 2 * Endpoint.MAX_MESSAGE_BYTES;
    static final long HANDSHAKE_TIMEOUT_NANOS = SECONDS.toNanos(15);
    static final Codec<Message> MESSAGE_CODEC = Codec.of(Message.class);
    static final Codec<Hello> HELLO_CODEC = Codec.of(Hello.class);
    static final Codec<Transcript> TRANSCRIPT_CODEC = Codec.of(Transcript.class);
    static final Codec<Welcome> WELCOME_CODEC = Codec.of(Welcome.class);
    static final Codec<Introduction> INTRODUCTION_CODEC = Codec.of(Introduction.class);
    private static final SecureRandom NONCE_SOURCE = new SecureRandom();

    /**
     * What both sides sign. Each contributes a nonce, so neither proof can be replayed.
     *
     * @param version the negotiated version, whose offers were sent without protection
     */
    record Transcript(
            int dialerId,
            String dialerAddress,
            byte[] dialerNonce,
            int acceptorId,
            byte[] acceptorNonce,
            int version,
            Introduction introduction) {}

    /** Holds the {@link Transcript} as it was signed, because the acceptor's release may encode it differently. */
    record Hello(byte[] transcript, byte[] proof) {
        static Hello sign(byte[] transcript, ClusterSecret secret) {
            return new Hello(transcript, secret.sign("dialer", transcript));
        }

        boolean isSignedWith(ClusterSecret secret) {
            return MessageDigest.isEqual(proof, sign(transcript, secret).proof());
        }

        byte[] signAsAcceptor(ClusterSecret secret, byte[] introduction) {
            return secret.sign("acceptor", Bytes.concat(transcript, introduction));
        }
    }

    /** The acceptor's encoded {@link Introduction}, and the proof that covers it. */
    record Welcome(byte[] introduction, byte[] proof) {}

    private PeerProtocol() {}

    static ByteBuf writeVersions(ByteBuf output, VersionRange versions) {
        return output.writeByte(versions.min()).writeByte(versions.max());
    }

    static VersionRange readVersions(ByteBuf input) {
        return new VersionRange(input.readUnsignedByte(), input.readUnsignedByte());
    }

    static byte[] createNonce() {
        byte[] nonce = new byte[NONCE_BYTES];
        NONCE_SOURCE.nextBytes(nonce);
        return nonce;
    }

    /** Appends a message or, if it cannot be encoded, nothing: the frame also holds the messages of other senders. */
    static void writeMessage(ByteWriter frame, Address sender, Address destination, Message message) {
        int initialSize = frame.size();
        try {
            frame.writeVarInt(destination.lane());
            frame.writeVarLong(destination.endpointId());
            frame.writeVarInt(sender.lane());
            frame.writeVarLong(sender.endpointId());
            MESSAGE_CODEC.write(frame, message);
        } catch (RuntimeException | StackOverflowError e) {
            frame.setSize(initialSize);
            throw e;
        }
    }

    static ByteBuf createFrame(ByteBufAllocator allocator, byte[] content, int offset, int length) {
        return allocator.ioBuffer(Integer.BYTES + length).writeInt(length).writeBytes(content, offset, length);
    }

    static ByteBuf createAttachmentHeader(int length, boolean isDroppable) {
        return Unpooled.buffer(ATTACHMENT_HEADER_BYTES).writeInt(-length).writeBoolean(isDroppable);
    }

    static ChannelHandler createFrameDecoder(int maxFrameBytes) {
        return new LengthFieldBasedFrameDecoder(maxFrameBytes, 0, Integer.BYTES, 0, Integer.BYTES);
    }
}
