package io.lockstep.projector.sort;

import io.lockstep.protocol.stream.ChangeReader;
import it.unimi.dsi.fastutil.objects.ObjectHeapPriorityQueue;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Merges sorted runs with one page of each in memory. Of changes with equal keys, those of earlier runs come first. It blocks. */
final class RunMerger {
    private static final int BATCH_BYTES = 8 * ChangePages.PAGE_BYTES;

    private final ObjectHeapPriorityQueue<Cursor> cursors = new ObjectHeapPriorityQueue<>(RunMerger::compareCursors);

    private RunMerger(List<List<RunFile.Page>> runs) throws IOException {
        for (int runIndex = 0; runIndex < runs.size(); runIndex++) {
            var cursor = new Cursor(runIndex, runs.get(runIndex));
            if (cursor.advance()) {
                cursors.enqueue(cursor);
            }
        }
    }

    /** Returns a merger of at most {@code maxRunCount} runs. If there are more, it first combines neighbours in {@code file}. */
    static RunMerger open(List<List<RunFile.Page>> runs, int maxRunCount, RunFile file) throws IOException {
        if (runs.size() <= maxRunCount) {
            return new RunMerger(runs);
        }
        List<List<RunFile.Page>> combinedRuns = new ArrayList<>();
        for (int from = 0; from < runs.size(); from += maxRunCount) {
            var merger = new RunMerger(runs.subList(from, Math.min(from + maxRunCount, runs.size())));
            combinedRuns.add(new ArrayList<>());
            while (merger.hasChanges()) {
                combinedRuns.getLast().addAll(file.appendPages(merger.readPages()));
            }
        }
        return open(combinedRuns, maxRunCount, file);
    }

    boolean hasChanges() {
        return !cursors.isEmpty();
    }

    /** Returns the next few pages of changes. */
    List<byte[]> readPages() throws IOException {
        var output = new ChangePages();
        while (hasChanges() && output.estimateHeapBytes() < BATCH_BYTES) {
            output.add(cursors.first().change);
            if (cursors.first().advance()) {
                cursors.changed();
            } else {
                cursors.dequeue();
            }
        }
        return output.finishPages();
    }

    private static int compareCursors(Cursor left, Cursor right) {
        ChangeReader first = left.change;
        ChangeReader second = right.change;
        int order = Arrays.compareUnsigned(
                first.payload(),
                first.keyOffset(),
                first.keyOffset() + first.keyLength(),
                second.payload(),
                second.keyOffset(),
                second.keyOffset() + second.keyLength());
        return order != 0 ? order : Integer.compare(left.runIndex, right.runIndex);
    }

    private static final class Cursor {
        final int runIndex;
        final ArrayDeque<RunFile.Page> unreadPages;
        ChangeReader change = new ChangeReader(new byte[0]);

        Cursor(int runIndex, List<RunFile.Page> pages) {
            this.runIndex = runIndex;
            unreadPages = new ArrayDeque<>(pages);
        }

        boolean advance() throws IOException {
            while (!change.next()) {
                if (unreadPages.isEmpty()) {
                    return false;
                }
                change = new ChangeReader(unreadPages.remove().read());
            }
            return true;
        }
    }
}
