package io.lockstep.controller.recovery;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.lockstep.protocol.Service;
import io.lockstep.protocol.cluster.ClusterNode;
import io.lockstep.protocol.cluster.ClusterView;
import io.lockstep.runtime.Address;
import io.lockstep.runtime.Endpoint;
import io.lockstep.runtime.Message;
import io.lockstep.runtime.codec.Codec;
import io.lockstep.sql.catalog.Catalog;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Consumer;

/** Copies the catalog from a peer to a shard node whose feed lags behind its shards' logs, so that it can store both. */
public final class CatalogExchange {
    /** The time per peer. A later response still counts. */
    private static final long REQUEST_INTERVAL_NANOS = SECONDS.toNanos(1);

    public record CatalogRequest(long minVersion) implements Message {}

    public record CatalogResponse(byte[] encodedCatalog) implements Message {}

    private final Endpoint endpoint;
    private final ClusterView view;
    private final Runnable onFetched;
    private Catalog fetched = Catalog.EMPTY;
    private long previousRequiredVersion;
    private long nextRequestNanos;
    private int peerIndex;
    private boolean isConverting;

    public CatalogExchange(Endpoint endpoint, ClusterView view, Runnable onFetched) {
        this.endpoint = endpoint;
        this.view = view;
        this.onFetched = onFetched;
        this.nextRequestNanos = endpoint.loop().nowNanos();
    }

    Catalog getNewestCatalog() {
        Catalog published = view.metadata().catalog();
        return fetched.version() > published.version() ? fetched : published;
    }

    /** Asks only for a version that was required one tick ago, because the feed normally delivers it sooner. */
    void onTick() {
        long version = previousRequiredVersion;
        previousRequiredVersion = view.storedCatalogVersion().getRequiredVersion();
        long nowNanos = endpoint.loop().nowNanos();
        if (version <= getNewestCatalog().version() || nowNanos - nextRequestNanos < 0) {
            return;
        }
        List<Integer> peerIds = view.metadata().nodes().values().stream()
                .filter(node -> !node.descriptor().isSidecar())
                .map(ClusterNode::nodeId)
                .filter(nodeId -> nodeId != endpoint.address().nodeId())
                .toList();
        if (!peerIds.isEmpty()) {
            nextRequestNanos = nowNanos + REQUEST_INTERVAL_NANOS;
            int peerId = peerIds.get(Math.floorMod(peerIndex++, peerIds.size()));
            endpoint.send(Service.CONTROLLER.addressOn(peerId), new CatalogRequest(version));
        }
    }

    public void answerRequest(Address sender, CatalogRequest request) {
        Catalog catalog = getNewestCatalog();
        if (catalog.version() >= request.minVersion()) {
            convertCatalog(
                    () -> Codec.of(Catalog.class).encode(catalog),
                    encoded -> endpoint.send(sender, new CatalogResponse(encoded)));
        }
    }

    public void onResponse(CatalogResponse response) {
        convertCatalog(() -> Codec.of(Catalog.class).decode(response.encodedCatalog()), catalog -> {
            if (catalog.version() > getNewestCatalog().version()) {
                fetched = catalog;
                // The next request goes to the same peer, without delay.
                peerIndex--;
                nextRequestNanos = endpoint.loop().nowNanos();
                onFetched.run();
            }
        });
    }

    /** Skips {@code conversion} while another one runs, which bounds their memory. The requester repeats its request. */
    private <T> void convertCatalog(Callable<T> conversion, Consumer<T> onConverted) {
        if (isConverting) {
            return;
        }
        isConverting = true;
        endpoint.loop()
                .runBlocking(
                        conversion,
                        result -> {
                            isConverting = false;
                            onConverted.accept(result);
                        },
                        failure -> {
                            throw new IllegalStateException("cannot encode or decode the catalog", failure);
                        });
    }
}
