package io.lockstep.view.read;

import org.jspecify.annotations.Nullable;

/** The rows of a range in index order, for a layout whose stored rows are not the rows of the view. */
interface EntrySource {
    /** Returns the next row, or null at the end or if the read has missed. It overwrites the buffer. */
    @Nullable
    IndexEntry pollEntry();

    /** Returns the work of reaching the rows, which the next page would have to repeat. */
    long getSeekWorkBytes();
}
