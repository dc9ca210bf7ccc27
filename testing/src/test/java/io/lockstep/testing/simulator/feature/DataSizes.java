package io.lockstep.testing.simulator.feature;

import io.lockstep.simulation.Simulation;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The row widths and the catalog size of one run.
 *
 * @param keyLength of text in a table's primary key or local index, which may have 8 KiB
 * @param groupLength of text in a view's group, join and index keys
 * @param payloadLength of other text
 */
record DataSizes(int keyLength, int groupLength, int payloadLength, int unusedTableCount, int unusedViewCount) {

    private static final int TRANSACTION_BYTES = 100_000;

    static DataSizes drawSizes(Simulation simulation) {
        return new DataSizes(
                drawSize(simulation, 300, 8_000),
                drawSize(simulation, 20_000, simulation.drawElement(List.of(250_000, 2 << 20))),
                drawSize(simulation, 20_000, 2 << 20),
                drawSize(simulation, 30, 500),
                drawSize(simulation, 4, 40));
    }

    int getRowLength() {
        return keyLength + groupLength + payloadLength;
    }

    /** Returns the most rows that one transaction writes: fewer when they are wide. */
    int getMaxRowCount() {
        return Math.clamp(TRANSACTION_BYTES / getRowLength(), 2, 40);
    }

    /** Returns memory that holds every row, but not every transaction. */
    long computeRowMemoryBytes() {
        return 64L * getRowLength();
    }

    /** Returns memory that holds every transaction. */
    long computeMinMemoryBytes() {
        return getMaxRowCount() * computeRowMemoryBytes();
    }

    List<String> listCatalogStatements() {
        return Stream.concat(
                        IntStream.range(0, unusedTableCount)
                                .mapToObj(index -> "CREATE TABLE unused_" + index
                                        + " (id bigint PRIMARY KEY, name text, amount bigint)"),
                        IntStream.range(0, unusedViewCount)
                                .mapToObj(index ->
                                        "CREATE MATERIALIZED VIEW unused_view_%d AS SELECT name, sum(amount) FROM unused_%d GROUP BY name"
                                                .formatted(index, index % unusedTableCount)))
                .toList();
    }

    /** Large sizes are rare, because they make a run slow. */
    private static int drawSize(Simulation simulation, int mediumSize, int largeSize) {
        if (simulation.drawBoolean(0.05)) {
            return simulation.random().nextInt(mediumSize, largeSize + 1);
        }
        return simulation.drawBoolean(0.25) ? simulation.random().nextInt(1, mediumSize + 1) : 1;
    }
}
