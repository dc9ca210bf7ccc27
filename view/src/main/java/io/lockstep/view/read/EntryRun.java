package io.lockstep.view.read;

import java.util.ArrayDeque;

/** Entries on the heap, which are fetched a few at a time in the direction of the read. */
abstract class EntryRun {
    final ArrayDeque<IndexEntry> entries = new ArrayDeque<>(4);
    final RangeCopier copier;

    EntryRun(RangeCopier copier) {
        this.copier = copier;
    }

    /** Adds at least one entry unless there are no more. It overwrites the buffer. */
    abstract void fetchEntries();

    /** Returns false also if the read has missed. */
    final boolean hasEntry() {
        if (entries.isEmpty()) {
            fetchEntries();
        }
        return !entries.isEmpty() && !copier.hasMissed();
    }

    final void addEntry(IndexEntry entry) {
        entries.add(entry);
        copier.addHeldBytes(entry.bytes().length);
    }

    final IndexEntry removeEntry() {
        copier.addHeldBytes(-entries.getFirst().bytes().length);
        return entries.removeFirst();
    }
}
