package io.lockstep.view.table;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DirectoryTest {
    @Test
    void removingARangeOfChunksRemovesWholeInnerNodes() {
        int chunkCount = 5000;
        Directory directory = Directory.build(IntStream.range(0, chunkCount)
                .mapToObj(id -> new Directory.Item(id == 0 ? new byte[0] : Ints.toByteArray(id), id, null))
                .toList());
        for (int id = 1; id < chunkCount - 1; id++) {
            directory = directory.replace(Ints.toByteArray(id), _ -> List.of());
        }
        assertThat(directory.findBlockIds(Ints.toByteArray(2500), Ints.toByteArray(chunkCount)))
                .containsExactly(0, chunkCount - 1);
    }
}
