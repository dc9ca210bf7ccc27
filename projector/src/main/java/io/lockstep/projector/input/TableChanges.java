package io.lockstep.projector.input;

import static java.util.Objects.requireNonNull;

import io.lockstep.projector.stage.InputUnavailableException;
import io.lockstep.protocol.shard.RowChangeCursor;
import io.lockstep.runtime.Cancellable;
import io.lockstep.runtime.memory.MemoryReservation;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Iterates over the changes of one table in one cut after another, with at most one spilled page in memory. */
final class TableChanges {
    /** The page, and the rows that operators copy from it. */
    private static final int COPIES_PER_PAGE = 2;

    private final ShardInputs inputs;
    private final long storageId;
    private @Nullable CutChanges cut;

    /** The changes that the cut has in memory, or later those of the current page. */
    private ChangeList changes = ChangeList.EMPTY;

    private List<SpillFile.Page> pages = List.of();
    private int changeIndex;
    private int pageIndex;

    private @Nullable MemoryReservation pageMemory;
    private @Nullable Cancellable pageRequest;
    private @Nullable Exception readFailure;

    TableChanges(ShardInputs inputs, long storageId) {
        this.inputs = inputs;
        this.storageId = storageId;
    }

    long storageId() {
        return storageId;
    }

    boolean hasSpilledPages() {
        return !pages.isEmpty();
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
        return changeIndex < changes.size() || pageIndex < pages.size();
    }

    /** Requires {@link #hasNext}. Returns false until the next change has been read, which notifies the inputs. */
    boolean poll(RowChange change) {
        if (changeIndex == changes.size()) {
            requestPage();
            return false;
        }
        changes.readChange(changeIndex++, change);
        return true;
    }

    /** Frees the cut, and the memory of the last change. */
    void close() {
        if (cut == null) {
            return;
        }
        cut.release();
        cut = null;
        pages = List.of();
        pageIndex = 0;
        releasePage();
    }

    private void requestPage() {
        if (readFailure != null) {
            throw new InputUnavailableException("cannot read a spilled cut: " + readFailure);
        }
        if (pageRequest == null) {
            releasePage();
            SpillFile.Page page = pages.get(pageIndex);
            pageRequest = inputs.memory()
                    .spilledPages()
                    .reserveWhenAvailable(
                            (long) COPIES_PER_PAGE * page.length(), inputs.loop(), memory -> readPage(page, memory));
        }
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
                                changes = new ChangeList();
                                for (var cursor = RowChangeCursor.ofChanges(bytes); cursor.next(); ) {
                                    changes.add(cursor);
                                }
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
        changes = ChangeList.EMPTY;
        changeIndex = 0;
    }
}
