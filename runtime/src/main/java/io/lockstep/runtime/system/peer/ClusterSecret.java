package io.lockstep.runtime.system.peer;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Suppliers;
import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import io.lockstep.runtime.system.transport.SelfSignedCertificates;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.security.spec.EdECPrivateKeySpec;
import java.security.spec.NamedParameterSpec;
import java.util.function.Supplier;
import org.bouncycastle.crypto.params.Ed25519PrivateKeyParameters;
import org.bouncycastle.crypto.util.SubjectPublicKeyInfoFactory;

/**
 * The secret that all nodes of a cluster share. Every node derives the same Ed25519 certificate from it and trusts
 * only that one, so mutual TLS needs no certificate authority.
 */
public final class ClusterSecret {
    private static final int MIN_LENGTH = 32;

    record TlsContexts(SslContext client, SslContext server) {}

    private final HashFunction hmac;
    private final Supplier<TlsContexts> tlsContexts = Suppliers.memoize(this::createTlsContexts);

    public ClusterSecret(String secret) {
        checkArgument(
                secret.length() >= MIN_LENGTH,
                "the cluster secret has %s characters and needs at least %s; create one with `openssl rand -hex 32`",
                secret.length(),
                MIN_LENGTH);
        this.hmac = Hashing.hmacSha256(secret.getBytes(UTF_8));
    }

    byte[] sign(String purpose, byte[] content) {
        return hmac.newHasher()
                .putString(purpose, UTF_8)
                .putByte((byte) 0)
                .putBytes(content)
                .hash()
                .asBytes();
    }

    TlsContexts tlsContexts() {
        return tlsContexts.get();
    }

    private TlsContexts createTlsContexts() {
        try {
            byte[] seed = sign("tls key", new byte[0]);
            PrivateKey key = KeyFactory.getInstance("Ed25519")
                    .generatePrivate(new EdECPrivateKeySpec(NamedParameterSpec.ED25519, seed));
            X509Certificate certificate = SelfSignedCertificates.createCertificate(
                    SubjectPublicKeyInfoFactory.createSubjectPublicKeyInfo(
                            new Ed25519PrivateKeyParameters(seed).generatePublicKey()),
                    key,
                    "Ed25519");
            // Netty would choose BoringSSL, with which peer connections have not been tested.
            return new TlsContexts(
                    SslContextBuilder.forClient()
                            .sslProvider(SslProvider.JDK)
                            .keyManager(key, certificate)
                            .trustManager(certificate)
                            .endpointIdentificationAlgorithm(null)
                            .protocols("TLSv1.3")
                            .build(),
                    SslContextBuilder.forServer(key, certificate)
                            .sslProvider(SslProvider.JDK)
                            .trustManager(certificate)
                            .clientAuth(ClientAuth.REQUIRE)
                            .protocols("TLSv1.3")
                            .build());
        } catch (GeneralSecurityException | IOException e) {
            throw new IllegalStateException("cannot derive the peer certificate from the cluster secret", e);
        }
    }
}
