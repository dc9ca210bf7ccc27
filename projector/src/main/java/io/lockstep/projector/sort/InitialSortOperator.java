package io.lockstep.projector.sort;

import io.lockstep.projector.operator.EncodedChange;
import io.lockstep.projector.operator.Operator;
import io.lockstep.projector.operator.StepContext;
import io.lockstep.protocol.stream.ChangeFormat;
import io.lockstep.protocol.stream.ChangeReader;
import io.lockstep.runtime.Disk;
import io.lockstep.runtime.EventLoop;
import io.lockstep.sql.executor.TemporaryFile;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Holds back the spine's changes of the initial step, and then passes them on in key order. The view then fills and stores each
 * chunk once, however far the index exceeds its memory. The sort is stable, so replicas with different memory emit the same
 * frames. See journal/design/parallel-builds.md.
 */
public final class InitialSortOperator extends Operator {
    /** A wider change fills much of a chunk alone, so it gains little from its position. */
    private static final int MAX_SORTED_CHANGE_BYTES = 2 << 10;

    private static final long MIN_RUN_BYTES = 256 << 10;
    private static final long MAX_RUN_BYTES = 32 << 20;
    private static final ChangeReader NO_CHANGES = new ChangeReader(new byte[0]);

    /**
     * What the stage provides.
     *
     * @param memoryBytes the heap that the sort may use now
     * @param onProgress lets the stage poll again
     */
    public record Resources(
            EventLoop loop, Disk disk, LongSupplier memoryBytes, Runnable onProgress, Consumer<Throwable> onFailure) {}

    private final StepContext context;
    private final Resources resources;
    private final Operator input;
    private final Consumer<EncodedChange> sink;

    /** Null after the initial step. */
    private @Nullable Sort sort;

    /** {@code inputFactory} creates the operator that passes its changes to the given sink. */
    public InitialSortOperator(
            StepContext context,
            Resources resources,
            Function<Consumer<EncodedChange>, Operator> inputFactory,
            Consumer<EncodedChange> sink) {
        this.context = context;
        this.resources = resources;
        this.sink = sink;
        sort = context.isInitialStep() ? new Sort() : null;
        input = inputFactory.apply(sort == null ? sink : this::addChange);
    }

    @Override
    public PollResult poll() {
        if (sort == null) {
            return input.poll();
        }
        if (!sort.collectInput() || !sort.emitChanges()) {
            return PollResult.PENDING;
        }
        close();
        return PollResult.END;
    }

    /** Deletes the temporary file. */
    public void close() {
        if (sort != null) {
            sort.file.close();
            sort = null;
        }
    }

    private void addChange(EncodedChange change) {
        if (sort != null
                && change.channel() == ChangeFormat.SPINE_CHANNEL
                && change.key().size() + change.valueLength() <= MAX_SORTED_CHANGE_BYTES) {
            sort.buffer.add(change);
            context.countBytes(change.key().size() + change.valueLength());
        } else {
            sink.accept(change);
        }
    }

    /** Sorts, writes and merges on another thread, one task at a time. */
    private final class Sort {
        final TemporaryFile file = new TemporaryFile(resources.loop(), resources.disk());
        ChangePages buffer = new ChangePages();

        private final RunFile runFile = new RunFile(file);
        private final List<List<RunFile.Page>> runs = new ArrayList<>();
        private final ArrayDeque<byte[]> mergedPages = new ArrayDeque<>();
        private final EncodedChange output = new EncodedChange();
        private @Nullable RunMerger merger;
        private ChangeReader changes = NO_CHANGES;
        private boolean isInputComplete;
        private boolean isTaskRunning;

        /** Returns whether the input has ended. */
        boolean collectInput() {
            if (!isInputComplete && buffer.estimateHeapBytes() >= computeRunBytes()) {
                if (isTaskRunning) {
                    return false;
                }
                ChangePages full = takeBuffer();
                startTask(() -> runFile.appendPages(full.sortPages()), runs::add);
            }
            isInputComplete = isInputComplete || input.poll() == PollResult.END;
            return isInputComplete;
        }

        /** Returns whether all changes have been passed on. */
        boolean emitChanges() {
            while (!context.shouldYield()) {
                if (changes.next()) {
                    output.readFrom(changes);
                    sink.accept(output);
                    continue;
                }
                requestPages();
                if (mergedPages.isEmpty()) {
                    return !isTaskRunning;
                }
                changes = new ChangeReader(mergedPages.remove());
            }
            return false;
        }

        private void requestPages() {
            RunMerger opened = merger;
            if (isTaskRunning || (runs.isEmpty() && buffer.estimateHeapBytes() == 0 && opened == null)) {
                return;
            }
            if (opened == null) {
                openMerger();
            } else if (opened.hasChanges()
                    && (long) mergedPages.size() * ChangePages.PAGE_BYTES < computeRunBytes() / 8) {
                startTask(opened::readPages, mergedPages::addAll);
            }
        }

        /** The last run stays in memory, so a small build creates no file. */
        private void openMerger() {
            ChangePages last = takeBuffer();
            List<List<RunFile.Page>> allRuns = new ArrayList<>(runs);
            int maxRunCount = (int) (2 * computeRunBytes() / ChangePages.PAGE_BYTES);
            runs.clear();
            startTask(
                    () -> {
                        allRuns.add(last.sortPages().stream()
                                .<RunFile.Page>map(page -> () -> page)
                                .toList());
                        return RunMerger.open(allRuns, maxRunCount, runFile);
                    },
                    opened -> merger = opened);
        }

        private ChangePages takeBuffer() {
            ChangePages taken = buffer;
            buffer = new ChangePages();
            return taken;
        }

        /** One buffer fills while the previous one and its sorted copy are in use. */
        private long computeRunBytes() {
            return Math.clamp(resources.memoryBytes().getAsLong() / 3, MIN_RUN_BYTES, MAX_RUN_BYTES);
        }

        private <T> void startTask(Callable<T> work, Consumer<T> onSuccess) {
            isTaskRunning = true;
            resources
                    .loop()
                    .runInBackground(
                            work,
                            result -> {
                                isTaskRunning = false;
                                onSuccess.accept(result);
                                resources.onProgress().run();
                            },
                            failure -> {
                                if (equals(sort)) {
                                    resources.onFailure().accept(failure);
                                }
                            });
        }
    }
}
