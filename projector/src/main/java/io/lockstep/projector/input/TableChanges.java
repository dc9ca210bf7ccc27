package io.lockstep.projector.input;

import static java.util.Objects.requireNonNull;

import io.lockstep.protocol.shard.RowChangeCursor;
import io.lockstep.runtime.Cancellable;
import io.lockstep.runtime.memory.MemoryReservation;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Iterates over the changes of one table in one cut after another, with at most one spilled page in memory. */
final class TableChanges {
    /** The page, and the rows that are decoded from it. */
    private static final int COPIES_PER_PAGE = 2;

    private final ShardInputs inputs;
    private final long storageId;
    private @Nullable CutChanges cut;
    private List<RowChange> changes = List.of();
    private List<SpillFile.Page> pages = List.of();
    private int changeIndex;
    private int pageIndex;

    /** At the next change of the current page, or null if there is none. */
    private @Nullable RowChangeCursor pageCursor;

    private @Nullable MemoryReservation pageMemory;
    private @Nullable Cancellable pageRequest;
    private @Nullable Exception readFailure;

    TableChanges(ShardInputs inputs, long storageId) {
        this.inputs = inputs;
        this.storageId = storageId;
    }

    void open(CutChanges newCut) {
        newCut.retain();
        close();
        cut = newCut;
        changes = newCut.getChanges(storageId);
        pages = newCut.listSpilledPages(storageId);
        if (!hasNext()) {
            close();
        }
    }

    boolean hasNext() {
        return changeIndex < changes.size() || pageCursor != null || pageIndex < pages.size();
    }

    /** Requires {@link #hasNext}. Returns null until the next change has been read, which notifies the inputs. */
    @Nullable
    RowChange poll() {
        return changeIndex < changes.size() ? changes.get(changeIndex++) : pollSpilled();
    }

    /** Frees the cut, and the memory of the last change. */
    void close() {
        if (cut == null) {
            return;
        }
        cut.release();
        cut = null;
        changes = List.of();
        pages = List.of();
        changeIndex = 0;
        pageIndex = 0;
        releasePage();
    }

    private @Nullable RowChange pollSpilled() {
        if (readFailure != null) {
            throw new InputUnavailableException("cannot read a spilled cut: " + readFailure);
        }
        if (pageCursor != null) {
            RowChange change = new RowChange(pageCursor, false);
            pageCursor = pageCursor.next() ? pageCursor : null;
            return change;
        }
        if (pageRequest == null) {
            releasePage();
            SpillFile.Page page = pages.get(pageIndex);
            pageRequest = inputs.memory()
                    .spilledPages()
                    .reserveWhenAvailable(
                            (long) COPIES_PER_PAGE * page.length(), inputs.loop(), memory -> readPage(page, memory));
        }
        return null;
    }

    private void readPage(SpillFile.Page page, MemoryReservation memory) {
        pageMemory = memory;
        SpillFile file = requireNonNull(cut).getSpillFile();
        inputs.loop()
                .runBlocking(
                        () -> file.readPage(page),
                        bytes -> {
                            if (memory.equals(pageMemory)) {
                                pageRequest = null;
                                pageIndex++;
                                pageCursor = RowChangeCursor.ofChanges(bytes);
                                pageCursor.next();
                                inputs.notifyProgress();
                            }
                        },
                        failure -> {
                            if (memory.equals(pageMemory)) {
                                readFailure = failure;
                                inputs.notifyProgress();
                            }
                        });
    }

    private void releasePage() {
        if (pageRequest != null) {
            pageRequest.cancel();
        }
        if (pageMemory != null) {
            pageMemory.release();
        }
        pageRequest = null;
        pageMemory = null;
        pageCursor = null;
    }
}
