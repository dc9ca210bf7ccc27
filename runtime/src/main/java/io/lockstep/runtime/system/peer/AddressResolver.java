package io.lockstep.runtime.system.peer;

import com.google.common.net.HostAndPort;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/**
 * Resolves the addresses of peers. A lookup may block for many seconds, so each address has its own thread, which
 * neither the disk nor another address waits for. Thread-safe.
 */
final class AddressResolver {
    private final Executor executor = Executors.newCachedThreadPool(
            Thread.ofPlatform().name("resolver-", 0).daemon().factory());
    private final Map<String, CompletableFuture<InetSocketAddress>> lookupsByAddress = new ConcurrentHashMap<>();

    /** Joins the lookup of {@code hostAndPort} that is in progress, or starts one. */
    CompletableFuture<InetSocketAddress> resolveAddress(String hostAndPort) {
        return lookupsByAddress.compute(
                hostAndPort,
                (_, lookup) -> lookup != null && !lookup.isDone()
                        ? lookup
                        : CompletableFuture.supplyAsync(() -> lookUpAddress(hostAndPort), executor));
    }

    private static InetSocketAddress lookUpAddress(String hostAndPort) {
        HostAndPort parsed = HostAndPort.fromString(hostAndPort);
        try {
            return new InetSocketAddress(InetAddress.getAllByName(parsed.getHost())[0], parsed.getPort());
        } catch (UnknownHostException e) {
            throw new UncheckedIOException(e);
        }
    }
}
