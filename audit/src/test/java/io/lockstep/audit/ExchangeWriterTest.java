package io.lockstep.audit;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.protocol.audit.AuditMessage;
import io.lockstep.runtime.Message;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.simulation.Simulation;
import io.lockstep.sql.executor.RowSource;
import io.lockstep.storage.PackedRows;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ExchangeWriterTest {
    private final Simulation simulation = new Simulation(1);
    private final ByteWriter received = new ByteWriter();
    private int partitionedRowCount;

    @Test
    void encodesAWideRowOffTheLoop() {
        List<Object[]> rows = List.of(new Object[] {"narrow"}, new Object[] {"w".repeat(2 << 20)});
        ExchangeWriter writer = new ExchangeWriter(simulation.node(0).start().loop(0), RowSource.of(rows), 1, 1, _ -> {
            partitionedRowCount++;
            return 0;
        });

        fetchPages(writer, 0);
        assertThat(partitionedRowCount).isZero();
        fetchPages(writer, 0);
        simulation.runFor(Duration.ofSeconds(1));

        assertThat(partitionedRowCount).isEqualTo(2);
        assertThat(PackedRows.decode(received.toByteArray())).containsExactlyElementsOf(rows);
    }

    @Test
    void reportsARowThatCannotBeEncoded() {
        RowSource rows = RowSource.of(List.<Object[]>of(new Object[] {new Object()}));
        List<Message> responses = new ArrayList<>();

        new ExchangeWriter(simulation.node(0).start().loop(0), rows, 1, 1, _ -> 0)
                .fetchRows(new AuditMessage.FetchRows(1, 0, 0, 0), responses::add);

        assertThat(responses).singleElement().isInstanceOf(AuditMessage.Failed.class);
    }

    private void fetchPages(ExchangeWriter writer, long pageIndex) {
        writer.fetchRows(new AuditMessage.FetchRows(1, 0, 0, pageIndex), response -> {
            if (response instanceof AuditMessage.ExchangePage page) {
                received.writeBytes(page.packedRows());
                if (!page.isLast()) {
                    fetchPages(writer, pageIndex + 1);
                }
            }
        });
    }
}
