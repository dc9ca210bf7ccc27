package io.lockstep.view.table;

import io.lockstep.protocol.layout.ChecksumTerm;
import io.lockstep.protocol.layout.TermHasher;
import io.lockstep.protocol.stream.ChangeFormat;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Sums the {@link ChecksumTerm}s over the rows that the writer has put into blocks, minus those that it has taken out. */
public final class AppliedChecksum {
    private final @Nullable TermHasher[] hashersByChannel;
    private long sum;
    private long wideRowCount;

    AppliedChecksum(List<ChecksumTerm> terms, int lookupCount) {
        hashersByChannel = new TermHasher[ChangeFormat.FIRST_LOOKUP_CHANNEL + lookupCount];
        terms.forEach(term -> hashersByChannel[term.channel()] = new TermHasher(term));
    }

    public boolean hasTerms() {
        return Arrays.stream(hashersByChannel).anyMatch(Objects::nonNull);
    }

    public long getSum() {
        return sum;
    }

    /** Returns how many changes the sum lacks, because their blocks hold only a reference to the row. */
    public long getWideRowCount() {
        return wideRowCount;
    }

    /** Adds the row of {@code entry}, or for a lookup the row of one member, {@code weight} times. */
    void addRow(int channel, EntryCursor entry, int rowStart, int rowEnd, long weight) {
        TermHasher hasher = hashersByChannel[channel];
        if (hasher == null) {
            return;
        }
        if (rowStart < rowEnd && OverflowTable.isReference(entry.bytes, rowStart)) {
            wideRowCount++;
        } else {
            sum += weight * hasher.hashStoredRow(entry.bytes, entry.keyStart, entry.rowStart, rowStart, rowEnd);
        }
    }
}
