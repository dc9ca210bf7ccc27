package io.lockstep.cli.node;

import com.google.common.base.Throwables;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.io.File;
import javax.net.ssl.SSLException;

/** Loads the certificate and key with which a node serves clients and the console. */
final class ClientTls {
    private ClientTls() {}

    /** Fails if the key belongs to another certificate, which otherwise only each client's handshake would show. */
    static SslContext loadContext(File certificateFile, File keyFile) throws SSLException {
        SslContext context =
                SslContextBuilder.forServer(certificateFile, keyFile).build();
        // This in-memory client accepts any certificate, but still verifies the server's signature against it.
        SslContext clientContext = SslContextBuilder.forClient()
                .trustManager(InsecureTrustManagerFactory.INSTANCE)
                .build();
        EmbeddedChannel server = new EmbeddedChannel(context.newHandler(ByteBufAllocator.DEFAULT));
        EmbeddedChannel client = new EmbeddedChannel(clientContext.newHandler(ByteBufAllocator.DEFAULT));
        try {
            transferRecords(client, server);
            transferRecords(server, client);
        } catch (DecoderException e) {
            throw new SSLException(
                    "--tls-key " + keyFile + " does not work with --tls-certificate " + certificateFile + ": "
                            + Throwables.getRootCause(e).getMessage(),
                    e);
        } finally {
            server.finishAndReleaseAll();
            client.finishAndReleaseAll();
        }
        return context;
    }

    private static void transferRecords(EmbeddedChannel sender, EmbeddedChannel receiver) {
        while (!sender.outboundMessages().isEmpty()) {
            receiver.writeInbound(sender.<Object>readOutbound());
        }
    }
}
