package io.lockstep.runtime.system.peer;

import io.lockstep.runtime.PeerAdmission.Introduction;
import io.lockstep.runtime.system.peer.PeerProtocol.Hello;
import io.lockstep.runtime.system.peer.PeerProtocol.Transcript;
import io.lockstep.runtime.system.transport.Sockets;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.FixedLengthFrameDecoder;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import java.security.MessageDigest;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The dialer's side of the handshake in {@link PeerProtocol}. It then hands over to a {@link PeerReceiver}. */
final class PeerDialer extends SimpleChannelInboundHandler<ByteBuf> {
    private static final Logger LOG = LoggerFactory.getLogger(PeerDialer.class);

    private final PeerNetwork network;
    private final PeerSettings settings;
    private final int peerId;
    private final String peerAddress;
    private final int lane;
    private final Runnable onAuthenticated;
    private boolean usesTls;

    private @Nullable Hello hello;

    PeerDialer(PeerNetwork network, int peerId, String peerAddress, int lane, Runnable onAuthenticated) {
        this.network = network;
        this.settings = network.settings();
        this.peerId = peerId;
        this.peerAddress = peerAddress;
        this.lane = lane;
        this.onAuthenticated = onAuthenticated;
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        usesTls = settings.tlsOnLoopback() || !Sockets.isLoopback(context.channel());
        context.pipeline().addFirst(new FixedLengthFrameDecoder(PeerProtocol.CHALLENGE_BYTES));
        Sockets.send(
                context.channel(),
                PeerProtocol.writeVersions(context.alloc().buffer().writeInt(PeerProtocol.MAGIC), settings.versions())
                        .writeByte(lane)
                        .writeBoolean(usesTls));
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
        if (hello == null) {
            sendHello(context, frame);
        } else {
            authenticate(context, hello, ByteBufUtil.getBytes(frame));
        }
    }

    private void authenticate(ChannelHandlerContext context, Hello sentHello, byte[] reply) {
        PeerProtocol.Welcome welcome = PeerProtocol.WELCOME_CODEC.decode(reply);
        if (!MessageDigest.isEqual(
                welcome.proof(), sentHello.signAsAcceptor(settings.secret(), welcome.introduction()))) {
            LOG.warn(
                    "Node {} at {} does not have this cluster's secret",
                    peerId,
                    context.channel().remoteAddress());
            Sockets.close(context.channel());
            return;
        }
        Introduction introduction = PeerProtocol.INTRODUCTION_CODEC.decode(welcome.introduction());
        if (network.tryAdmitPeer(context.channel(), peerId, peerAddress, introduction, /* isAtKnownAddress= */ true)) {
            context.pipeline().replace(this, null, new PeerReceiver(network, peerId));
            context.pipeline().remove(LengthFieldBasedFrameDecoder.class);
            onAuthenticated.run();
        }
    }

    private void sendHello(ChannelHandlerContext context, ByteBuf challenge) {
        // The acceptor reports a peer without a common version, and sends it no challenge.
        int version = PeerProtocol.readVersions(challenge)
                .findHighestCommon(settings.versions())
                .orElseThrow();
        byte[] acceptorNonce = ByteBufUtil.getBytes(challenge);
        context.pipeline()
                .replace(
                        FixedLengthFrameDecoder.class,
                        null,
                        PeerProtocol.createFrameDecoder(PeerProtocol.MAX_HANDSHAKE_FRAME_BYTES));
        if (usesTls) {
            network.startTls(context.channel(), settings.secret().tlsContexts().client());
        }
        Transcript transcript = new Transcript(
                settings.nodeId(),
                settings.advertisedAddress(),
                PeerProtocol.createNonce(),
                peerId,
                acceptorNonce,
                version,
                network.getAdmission().createIntroduction(peerId));
        hello = Hello.sign(PeerProtocol.TRANSCRIPT_CODEC.encode(transcript), settings.secret());
        byte[] encoded = PeerProtocol.HELLO_CODEC.encode(hello);
        Sockets.send(context.channel(), PeerProtocol.createFrame(context.alloc(), encoded, 0, encoded.length));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        LOG.debug("Connection to node {} failed: {}", peerId, cause.toString());
        Sockets.close(context.channel());
    }
}
