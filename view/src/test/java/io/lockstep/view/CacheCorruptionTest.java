package io.lockstep.view;

import static io.lockstep.view.SimulatedViews.GATEWAY_NODE_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.protocol.view.CutPreference;
import io.lockstep.protocol.view.LocalViews;
import io.lockstep.protocol.view.ReadRequest;
import io.lockstep.protocol.view.ReadShape;
import io.lockstep.protocol.view.ReplicaId;
import io.lockstep.protocol.view.RowEncoding;
import io.lockstep.protocol.view.client.ViewAuditClient;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.storage.KeyCodec;
import io.lockstep.view.read.CacheEditor;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The digests of the audit come from the blocks, so they do not cover the cached values that clients receive. */
class CacheCorruptionTest {
    private static final byte[] KEY = KeyCodec.encodeValue(0L);
    private static final ReadShape SHAPE =
            new ReadShape(ViewModel.DATAFLOW_ID, List.of(3, 0), new RowEncoding.DataRows(List.of(false, false), "UTC"));

    enum Cache {
        ENCODED_HEADS,
        LOOKUP_SLOTS
    }

    private final SimulatedViews views = new SimulatedViews(1, 64 << 20);
    private final LocalViews.LocalRead read = views.prepareLocalRead(0, SHAPE);

    @ParameterizedTest
    @EnumSource
    void auditReportsCorruptValue(Cache cache) {
        fillAndCorruptCache(cache, createRequest(cache));

        assertThat(verifyStorage()).isEqualTo(Optional.of("a cached value differs from its rows"));
    }

    @ParameterizedTest
    @EnumSource
    void auditAcceptsCachedValuesDuringWrites(Cache cache) {
        for (int i = 0; i < 20; i++) {
            readRows(createRequest(cache));
            views.writeFor(Duration.ofMillis(200));
            readRows(createRequest(cache));
            views.writeFor(Duration.ofMillis(10L * i));

            assertThat(verifyStorage()).isEqualTo(Optional.empty());
        }
    }

    private Object verifyStorage() {
        var audit = new ViewAuditClient(views.simulation.node(GATEWAY_NODE_ID).process(), 0);

        return views.call(
                GATEWAY_NODE_ID,
                (_, onResult) -> audit.verifyStorage(
                        new ReplicaId(ViewModel.DATAFLOW_ID, 0, 0),
                        /* maxConcurrency= */ 2,
                        ViewAuditClient.Pacer.NONE,
                        onResult::accept,
                        onResult::accept));
    }

    @ParameterizedTest
    @EnumSource
    void reportsAndReplacesReplicaThatServesCorruptValue(Cache cache) {
        ReadRequest request = createRequest(cache);
        byte[] expectedRows = fillAndCorruptCache(cache, request);

        for (int i = 0; i < 1024; i++) {
            readRows(request);
        }
        views.simulation.runFor(Duration.ofSeconds(1));

        assertThat(views.simulation
                        .node(0)
                        .process()
                        .metrics()
                        .counter("lockstep.view.corruptions")
                        .count())
                .isEqualTo(1);
        views.awaitLatestCut(0);
        assertThat(readRows(request)).isEqualTo(expectedRows);
    }

    /** A head has at most 32 rows, so a higher limit uses only the lookup slots. */
    private static ReadRequest createRequest(Cache cache) {
        return new ReadRequest(
                0,
                KEY,
                KeyCodec.prefixEnd(KEY),
                false,
                0,
                cache == Cache.ENCODED_HEADS ? 1 : 40,
                ViewModel.START_CUT,
                false);
    }

    /** Returns the correct result of {@code request}. */
    private byte[] fillAndCorruptCache(Cache cache, ReadRequest request) {
        byte[] expectedRows = readRows(request);
        views.simulation.runFor(Duration.ofSeconds(3));
        assertThat(readRows(request)).isNotEmpty().isEqualTo(expectedRows);
        var editor = new CacheEditor(read, request);
        switch (cache) {
            case ENCODED_HEADS -> editor.corruptHead(KEY);
            case LOOKUP_SLOTS -> LongStream.range(0, 30).forEach(editor::corruptLookupValue);
        }
        assertThat(readRows(request)).isNotEqualTo(expectedRows);
        return expectedRows;
    }

    private byte[] readRows(ReadRequest request) {
        return views.call(0, (_, onResult) -> {
            var rows = new ByteWriter();
            read.tryRead(request, CutPreference.NONE, true, rows);
            onResult.accept(rows.toByteArray());
        });
    }
}
