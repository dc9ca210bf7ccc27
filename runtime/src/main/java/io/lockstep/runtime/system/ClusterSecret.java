package io.lockstep.runtime.system;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Suppliers;
import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.security.spec.EdECPrivateKeySpec;
import java.security.spec.NamedParameterSpec;
import java.time.Instant;
import java.util.Date;
import java.util.function.Supplier;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.crypto.params.Ed25519PrivateKeyParameters;
import org.bouncycastle.crypto.util.SubjectPublicKeyInfoFactory;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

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
            X500Name name = new X500Name("CN=Lockstep cluster");
            // Valid at any time, so that a wrong clock cannot partition the cluster.
            X509v3CertificateBuilder builder = new X509v3CertificateBuilder(
                    name,
                    BigInteger.ONE,
                    Date.from(Instant.EPOCH),
                    Date.from(Instant.parse("9999-12-31T23:59:59Z")),
                    name,
                    SubjectPublicKeyInfoFactory.createSubjectPublicKeyInfo(
                            new Ed25519PrivateKeyParameters(seed).generatePublicKey()));
            X509Certificate certificate = new JcaX509CertificateConverter()
                    .getCertificate(builder.build(new JcaContentSignerBuilder("Ed25519").build(key)));
            return new TlsContexts(
                    SslContextBuilder.forClient()
                            .keyManager(key, certificate)
                            .trustManager(certificate)
                            .endpointIdentificationAlgorithm(null)
                            .protocols("TLSv1.3")
                            .build(),
                    SslContextBuilder.forServer(key, certificate)
                            .trustManager(certificate)
                            .clientAuth(ClientAuth.REQUIRE)
                            .protocols("TLSv1.3")
                            .build());
        } catch (GeneralSecurityException | IOException | OperatorCreationException e) {
            throw new IllegalStateException("cannot derive the peer certificate from the cluster secret", e);
        }
    }
}
