package io.lockstep.audit.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.runtime.NodeRuntime;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.runtime.codec.Checksums;
import io.lockstep.simulation.Simulation;
import io.lockstep.sql.executor.TemporaryFile;
import java.io.IOException;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class StoredRowsTest {
    @Test
    void readsEveryRangeAcrossBlocksAndTheTail() throws IOException {
        NodeRuntime runtime = new Simulation(1).node(0).start();
        TemporaryFile file = new TemporaryFile(runtime.loop(0), runtime.disk());
        byte[] content = new byte[30];
        new Random(1).nextBytes(content);
        StoredRows rows = new StoredRows();
        int[] blockEnds = {0, 7, 7, 8, 20};
        for (int i = 1; i < blockEnds.length; i++) {
            ByteWriter block = new ByteWriter();
            block.writeBytes(content, blockEnds[i - 1], blockEnds[i] - blockEnds[i - 1]);
            rows.addBlock(file.writeBlock(100L * i, block.toByteArray()).position(), block);
        }
        rows.setTail(Arrays.copyOfRange(content, 20, 30));

        for (int start = 0; start < content.length; start++) {
            for (int end = start + 1; end <= content.length; end++) {
                assertThat(rows.readRange(file, start, end - start)).isEqualTo(Arrays.copyOfRange(content, start, end));
            }
        }
        assertThat(rows.getByteCount()).isEqualTo(content.length);
        assertThat(rows.getChecksum()).isEqualTo(Checksums.computeCrc32c(content, 0, content.length));
    }
}
