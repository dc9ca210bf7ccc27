package io.lockstep.runtime.system.peer;

import io.lockstep.runtime.Address;
import io.lockstep.runtime.codec.ByteReader;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;

/** Decodes the frames of an authenticated peer and delivers their messages. */
final class PeerReceiver extends SimpleChannelInboundHandler<ByteBuf> {
    private final PeerNetwork network;
    private final int peerId;

    PeerReceiver(PeerNetwork network, int peerId) {
        this.network = network;
        this.peerId = peerId;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
        ByteReader input = new ByteReader(ByteBufUtil.getBytes(frame));
        while (input.hasRemaining()) {
            Address destination = new Address(network.settings().nodeId(), input.readVarInt(), input.readVarLong());
            Address sender = new Address(peerId, input.readVarInt(), input.readVarLong());
            network.deliver(sender, destination, PeerProtocol.MESSAGE_CODEC.read(input));
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        network.rejectConnection(context.channel(), cause);
    }
}
