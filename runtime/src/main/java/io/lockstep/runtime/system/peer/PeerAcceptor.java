package io.lockstep.runtime.system.peer;

import static com.google.common.base.Preconditions.checkArgument;

import io.lockstep.runtime.Cancellable;
import io.lockstep.runtime.PeerAdmission.Introduction;
import io.lockstep.runtime.VersionRange;
import io.lockstep.runtime.system.peer.PeerProtocol.Hello;
import io.lockstep.runtime.system.peer.PeerProtocol.Transcript;
import io.lockstep.runtime.system.transport.Sockets;
import io.lockstep.runtime.system.transport.SystemEventLoop;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.FixedLengthFrameDecoder;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import java.util.Arrays;

/** The acceptor's side of the handshake in {@link PeerProtocol}. It then hands over to a {@link PeerReceiver}. */
final class PeerAcceptor extends SimpleChannelInboundHandler<ByteBuf> {
    private final PeerNetwork network;
    private final PeerSettings settings;
    private final Channel channel;
    private final PendingHandshakes handshakes;
    private final Cancellable timeout;
    private final byte[] nonce = PeerProtocol.createNonce();
    private boolean hasPreamble;
    private int version;

    private PeerAcceptor(PeerNetwork network, Channel channel, PendingHandshakes handshakes) {
        this.network = network;
        this.settings = network.settings();
        this.channel = channel;
        this.handshakes = handshakes;
        this.timeout = network.loop(0).schedule(PeerProtocol.HANDSHAKE_TIMEOUT_NANOS, () -> Sockets.close(channel));
    }

    static void accept(PeerNetwork network, Channel channel, PendingHandshakes handshakes) {
        channel.pipeline()
                .addLast(
                        new FixedLengthFrameDecoder(PeerProtocol.PREAMBLE_BYTES),
                        new PeerAcceptor(network, channel, handshakes));
        var _ = network.loop(0).io().register(channel);
        handshakes.addChannel(channel);
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
        if (hasPreamble) {
            authenticate(PeerProtocol.HELLO_CODEC.decode(ByteBufUtil.getBytes(frame)));
        } else {
            hasPreamble = true;
            handshakes.markStarted(channel);
            readPreamble(frame);
        }
    }

    private void readPreamble(ByteBuf preamble) {
        checkArgument(preamble.readInt() == PeerProtocol.MAGIC, "it is not a Lockstep node");
        VersionRange offered = PeerProtocol.readVersions(preamble);
        version = offered.findHighestCommon(settings.versions())
                .orElseThrow(() -> new IllegalArgumentException(
                        ("its peer protocol version is %s, but this node's is %s. These releases cannot run in one cluster:"
                                        + " stop every node, and start them all with the newer release")
                                .formatted(offered, settings.versions())));
        SystemEventLoop loop = network.loop(preamble.readUnsignedByte());
        boolean usesTls = preamble.readBoolean();
        checkArgument(usesTls || (Sockets.isLoopback(channel) && !settings.tlsOnLoopback()), "it does not use TLS");
        // Reading on the loop of the destination endpoints avoids a thread hand-off per frame.
        channel.deregister().addListener(_ -> loop.io().register(channel).addListener(_ -> sendChallenge(usesTls)));
    }

    private void sendChallenge(boolean usesTls) {
        if (!channel.isActive()) {
            return;
        }
        channel.pipeline()
                .replace(
                        FixedLengthFrameDecoder.class,
                        null,
                        PeerProtocol.createFrameDecoder(PeerProtocol.MAX_HANDSHAKE_FRAME_BYTES));
        Sockets.send(
                channel,
                PeerProtocol.writeVersions(Unpooled.buffer(), settings.versions())
                        .writeBytes(nonce));
        if (usesTls) {
            network.startTls(channel, settings.secret().tlsContexts().server());
        }
    }

    private void authenticate(Hello hello) {
        Transcript transcript = PeerProtocol.TRANSCRIPT_CODEC.decode(hello.transcript());
        checkArgument(
                Arrays.equals(transcript.acceptorNonce(), nonce) && hello.isSignedWith(settings.secret()),
                "it does not have this cluster's secret");
        checkArgument(
                transcript.acceptorId() == settings.nodeId(),
                "it expects node %s at this address",
                transcript.acceptorId());
        checkArgument(
                transcript.version() == version,
                "it negotiated version %s instead of %s",
                transcript.version(),
                version);
        timeout.cancel();
        handshakes.removeChannel(channel);
        // A refused dialer gets the reply too, because it may have to stop.
        byte[] reply = createReply(hello, transcript.dialerId());
        Sockets.send(channel, PeerProtocol.createFrame(channel.alloc(), reply, 0, reply.length));
        Introduction introduction = transcript.introduction();
        boolean isAtKnownAddress = transcript.dialerAddress().equals(network.findPeerAddress(transcript.dialerId()));
        if (!network.tryAdmitPeer(
                channel, transcript.dialerId(), transcript.dialerAddress(), introduction, isAtKnownAddress)) {
            return;
        }
        network.setPeerAddress(transcript.dialerId(), transcript.dialerAddress());
        PeerReceiver receiver = new PeerReceiver(network, transcript.dialerId());
        receiver.setFirstMessageListener((sender, destination) ->
                network.offerChannel(channel, transcript.dialerAddress(), sender, destination));
        channel.pipeline().replace(this, null, receiver);
        channel.pipeline().remove(LengthFieldBasedFrameDecoder.class);
    }

    private byte[] createReply(Hello hello, int dialerId) {

        byte[] introduction =
                PeerProtocol.INTRODUCTION_CODEC.encode(network.getAdmission().createIntroduction(dialerId));
        return PeerProtocol.WELCOME_CODEC.encode(
                new PeerProtocol.Welcome(introduction, hello.signAsAcceptor(settings.secret(), introduction)));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        network.rejectConnection(channel, cause);
    }
}
