package io.lockstep.controller.agent;

import io.lockstep.protocol.cluster.ClusterMetadata;
import io.lockstep.runtime.EventLoop;
import io.lockstep.runtime.codec.Codec;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.CatalogDelta;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Decodes complete metadata off the event loop, one message at a time. */
final class MetadataDecoder {
    private final EventLoop loop;
    private boolean isRunning;

    MetadataDecoder(EventLoop loop) {
        this.loop = loop;
    }

    /** Ignores {@code encoded} while it decodes another message. The result shares the equal parts of {@code current}. */
    void decode(byte[] encoded, @Nullable Catalog current, Consumer<ClusterMetadata> onDecoded) {
        if (isRunning) {
            return;
        }
        isRunning = true;
        loop.runBlocking(
                () -> shareCatalog(Codec.of(ClusterMetadata.class).decode(encoded), current),
                metadata -> {
                    isRunning = false;
                    onDecoded.accept(metadata);
                },
                failure -> {
                    throw new IllegalStateException("cannot decode the cluster metadata", failure);
                });
    }

    private static ClusterMetadata shareCatalog(ClusterMetadata received, @Nullable Catalog current) {
        if (current == null) {
            return received;
        }
        CatalogDelta delta = CatalogDelta.computeDifference(
                current, received.catalog(), received.catalog().listChangedIds(current));
        return received.withSchema(delta.applyTo(current), received.dataflows());
    }
}
