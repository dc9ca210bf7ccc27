package io.lockstep.runtime.system.transport;

import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Date;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.SubjectPublicKeyInfo;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/** Creates certificates that are valid at any time, so that a wrong clock cannot cut a node off. */
public final class SelfSignedCertificates {
    private static final X500Name NAME = new X500Name("CN=Lockstep cluster");

    private SelfSignedCertificates() {}

    public static X509Certificate createCertificate(
            SubjectPublicKeyInfo publicKey, PrivateKey privateKey, String signatureAlgorithm)
            throws GeneralSecurityException {
        X509v3CertificateBuilder builder = new X509v3CertificateBuilder(
                NAME,
                BigInteger.ONE,
                Date.from(Instant.EPOCH),
                Date.from(Instant.parse("9999-12-31T23:59:59Z")),
                NAME,
                publicKey);
        try {
            return new JcaX509CertificateConverter()
                    .getCertificate(builder.build(new JcaContentSignerBuilder(signatureAlgorithm).build(privateKey)));
        } catch (OperatorCreationException e) {
            throw new GeneralSecurityException("cannot sign with " + signatureAlgorithm, e);
        }
    }
}
