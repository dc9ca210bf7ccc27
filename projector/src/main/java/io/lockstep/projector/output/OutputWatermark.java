package io.lockstep.projector.output;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.ArrayList;
import java.util.List;

/** The last cut that some output logs have completed: those of one stage, or of many. */
public final class OutputWatermark {
    private final long id;
    private final List<OutgoingLink.Announcement> announcements = new ArrayList<>();
    private volatile long cut;

    OutputWatermark(long id, long cut) {
        this.id = id;
        this.cut = cut;
    }

    /** Thread-safe. */
    public long getCut() {
        return cut;
    }

    /** Declares that its logs have all their frames up to {@code newCut}. */
    public void advanceTo(long newCut) {
        checkArgument(newCut >= cut, "newCut %s precedes cut %s", newCut, cut);
        if (newCut == cut) {
            return;
        }
        cut = newCut;
        for (int i = 0; i < announcements.size(); i++) {
            announcements.get(i).markDue();
        }
    }

    long id() {
        return id;
    }

    /** Returns an element for each link on which a stream follows this watermark. */
    List<OutgoingLink.Announcement> announcements() {
        return announcements;
    }
}
