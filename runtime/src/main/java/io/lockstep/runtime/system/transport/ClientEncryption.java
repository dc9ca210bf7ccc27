package io.lockstep.runtime.system.transport;

import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import org.bouncycastle.asn1.x509.SubjectPublicKeyInfo;

/**
 * The TLS that a node offers to clients.
 *
 * @param isRequired whether clients beyond loopback must use it
 */
public record ClientEncryption(SslContext context, boolean isRequired) {
    /** Returns a context with a new certificate. PostgreSQL drivers accept that by default, which stops eavesdropping. */
    public static SslContext createSelfSignedContext() throws IOException {
        try {
            KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
            generator.initialize(256);
            KeyPair keys = generator.generateKeyPair();
            var certificate = SelfSignedCertificates.createCertificate(
                    SubjectPublicKeyInfo.getInstance(keys.getPublic().getEncoded()),
                    keys.getPrivate(),
                    "SHA256withECDSA");
            return SslContextBuilder.forServer(keys.getPrivate(), certificate).build();
        } catch (GeneralSecurityException e) {
            throw new IOException("cannot create a self-signed certificate", e);
        }
    }
}
