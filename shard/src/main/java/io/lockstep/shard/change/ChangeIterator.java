package io.lockstep.shard.change;

import io.lockstep.protocol.shard.RowChangeCursor;

/** Reads the changes between two positions in the order of appending. It can be reused. */
final class ChangeIterator {
    private final RowChangeCursor change = new RowChangeCursor();
    private ChangePage[] pages = {};
    private long startPosition;
    private long endPosition;
    private int pageIndex;

    void start(ChangePage[] changePages, long fromPosition, long toPosition) {
        pages = changePages;
        startPosition = fromPosition;
        endPosition = toPosition;
        enterPage(ChangePage.getPageIndex(fromPosition));
    }

    boolean advance() {
        while (!change.nextIncludingIndexEntries()) {
            if (pageIndex == ChangePage.getPageIndex(endPosition)) {
                return false;
            }
            enterPage(pageIndex + 1);
        }
        return true;
    }

    RowChangeCursor change() {
        return change;
    }

    long getPosition() {
        return ChangePage.toPosition(pageIndex, change.changeOffset());
    }

    private void enterPage(int index) {
        ChangePage page = pages[index];
        int offset = page.clipStart(index, startPosition);
        change.wrapChanges(page.array, offset, page.clipEnd(index, endPosition) - offset);
        pageIndex = index;
    }
}
