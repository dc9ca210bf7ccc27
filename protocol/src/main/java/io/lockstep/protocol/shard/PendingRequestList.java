package io.lockstep.protocol.shard;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The unanswered requests for one shard, in order of sequence. The requests are the list's nodes. Responses arrive
 * mostly in order, and those that overtake are for recent requests, so a search from the nearer end is short.
 */
class PendingRequestList {
    /** Whether a request in the list may have been cancelled. */
    boolean hasCancellations;

    private @Nullable PendingRequest oldest;
    private @Nullable PendingRequest newest;

    final @Nullable PendingRequest getOldest() {
        return oldest;
    }

    final void append(PendingRequest request) {
        request.list = this;
        request.older = newest;
        if (newest == null) {
            oldest = request;
        } else {
            newest.newer = request;
        }
        newest = request;
    }

    final @Nullable PendingRequest find(long sequence) {
        if (oldest == null || newest == null) {
            return null;
        }
        PendingRequest request = oldest;
        if (sequence <= oldest.sequence || sequence - oldest.sequence <= newest.sequence - sequence) {
            while (request != null && request.sequence < sequence) {
                request = request.newer;
            }
        } else {
            request = newest;
            while (request != null && request.sequence > sequence) {
                request = request.older;
            }
        }
        return request != null && request.sequence == sequence ? request : null;
    }

    final void remove(PendingRequest request) {
        if (request.older == null) {
            oldest = request.newer;
        } else {
            request.older.newer = request.newer;
        }
        if (request.newer == null) {
            newest = request.older;
        } else {
            request.newer.older = request.older;
        }
        request.older = null;
        request.newer = null;
        request.list = null;
    }

    final List<PendingRequest> copyRequests() {
        return Stream.iterate(oldest, Objects::nonNull, request -> request.newer)
                .toList();
    }
}
