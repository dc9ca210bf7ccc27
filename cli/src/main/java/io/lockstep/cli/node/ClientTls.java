package io.lockstep.cli.node;

import com.google.common.base.Throwables;
import io.lockstep.server.ProcessConfig;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.io.File;
import javax.net.ssl.SSLException;
import org.slf4j.LoggerFactory;

/** Loads the certificate and key with which a node serves clients and the console. */
final class ClientTls {
    private ClientTls() {}

    /** SQL sessions use BoringSSL if it supports the platform and the key. See journal/design/client-encryption.md. */
    static ProcessConfig.TlsContexts loadContexts(File certificateFile, File keyFile) throws SSLException {
        var jdkContext = (JdkSslContext) loadContext(certificateFile, keyFile, SslProvider.JDK);
        SslContext sqlContext = jdkContext;
        if (OpenSsl.isAvailable()) {
            try {
                sqlContext = loadContext(certificateFile, keyFile, SslProvider.OPENSSL);
            } catch (SSLException | IllegalArgumentException e) {
                LoggerFactory.getLogger(ClientTls.class)
                        .info(
                                "Using the JDK's slower TLS, because BoringSSL does not support the key {}: {}",
                                keyFile,
                                Throwables.getRootCause(e).getMessage());
            }
        }
        return new ProcessConfig.TlsContexts(sqlContext, jdkContext.context());
    }

    /** Fails if the key belongs to another certificate, which otherwise only each client's handshake would show. */
    private static SslContext loadContext(File certificateFile, File keyFile, SslProvider provider)
            throws SSLException {
        SslContext context = SslContextBuilder.forServer(certificateFile, keyFile)
                .sslProvider(provider)
                .build();
        // This in-memory client accepts any certificate, but still verifies the server's signature against it.
        SslContext clientContext = SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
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
