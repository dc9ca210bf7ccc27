package io.lockstep.runtime.system.peer;

import io.lockstep.runtime.system.peer.PeerProtocol.Hello;
import io.lockstep.runtime.system.peer.PeerProtocol.Transcript;
import io.lockstep.runtime.system.transport.Sockets;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.FixedLengthFrameDecoder;
import java.security.MessageDigest;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The dialer's side of the handshake in {@link PeerProtocol}. */
final class PeerDialer extends SimpleChannelInboundHandler<ByteBuf> {
    private static final Logger LOG = LoggerFactory.getLogger(PeerDialer.class);

    private final PeerNetwork network;
    private final PeerSettings settings;
    private final int peerId;
    private final int lane;
    private final Runnable onAuthenticated;
    private boolean usesTls;
    private @Nullable Transcript transcript;

    PeerDialer(PeerNetwork network, int peerId, int lane, Runnable onAuthenticated) {
        this.network = network;
        this.settings = network.settings();
        this.peerId = peerId;
        this.lane = lane;
        this.onAuthenticated = onAuthenticated;
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        usesTls = settings.tlsOnLoopback() || !Sockets.isLoopback(context.channel());
        context.pipeline().addFirst(new FixedLengthFrameDecoder(PeerProtocol.NONCE_BYTES));
        Sockets.send(
                context.channel(),
                context.alloc()
                        .buffer()
                        .writeInt(PeerProtocol.MAGIC)
                        .writeShort(PeerProtocol.VERSION)
                        .writeByte(lane)
                        .writeBoolean(usesTls));
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
        byte[] bytes = ByteBufUtil.getBytes(frame);
        if (transcript == null) {
            sendHello(context, bytes);
        } else if (MessageDigest.isEqual(bytes, transcript.signAsAcceptor(settings.secret()))) {
            onAuthenticated.run();
        } else {
            LOG.warn(
                    "Node {} at {} does not have this cluster's secret",
                    peerId,
                    context.channel().remoteAddress());
            Sockets.close(context.channel());
        }
    }

    private void sendHello(ChannelHandlerContext context, byte[] acceptorNonce) {
        context.pipeline()
                .replace(
                        FixedLengthFrameDecoder.class,
                        null,
                        PeerProtocol.createFrameDecoder(PeerProtocol.MAX_HANDSHAKE_FRAME_BYTES));
        if (usesTls) {
            network.startTls(context.channel(), settings.secret().tlsContexts().client());
        }
        transcript = new Transcript(
                settings.nodeId(), settings.advertisedAddress(), PeerProtocol.createNonce(), peerId, acceptorNonce);
        byte[] hello =
                PeerProtocol.HELLO_CODEC.encode(new Hello(transcript, transcript.signAsDialer(settings.secret())));
        Sockets.send(context.channel(), PeerProtocol.createFrame(context.alloc(), hello, hello.length));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        LOG.debug("Connection to node {} failed: {}", peerId, cause.toString());
        Sockets.close(context.channel());
    }
}
