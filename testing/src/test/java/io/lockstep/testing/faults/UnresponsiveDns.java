package io.lockstep.testing.faults;

import com.google.common.util.concurrent.Uninterruptibles;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.net.spi.InetAddressResolver;
import java.net.spi.InetAddressResolverProvider;
import java.util.concurrent.CountDownLatch;
import java.util.stream.Stream;
import org.hibernate.cfg.Configuration;

/** The resolver of the test JVMs. Lookups under {@link #DOMAIN} block until {@link #TIMEOUT} opens; others work as usual. */
public final class UnresponsiveDns extends InetAddressResolverProvider {
    static final String DOMAIN = ".unresponsive.invalid";
    static final CountDownLatch TIMEOUT = new CountDownLatch(1);

    @Override
    public InetAddressResolver get(Configuration configuration) {
        return new InetAddressResolver() {
            @Override
            public Stream<InetAddress> lookupByName(String host, LookupPolicy policy) throws UnknownHostException {
                if (host.endsWith(DOMAIN)) {
                    Uninterruptibles.awaitUninterruptibly(TIMEOUT);
                    throw new UnknownHostException(host);
                }
                return configuration.builtinResolver().lookupByName(host, policy);
            }

            @Override
            public String lookupByAddress(byte[] address) throws UnknownHostException {
                return configuration.builtinResolver().lookupByAddress(address);
            }
        };
    }

    @Override
    public String name() {
        return "unresponsive";
    }
}
