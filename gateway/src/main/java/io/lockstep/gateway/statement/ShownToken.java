package io.lockstep.gateway.statement;

import io.lockstep.gateway.session.Session;
import io.lockstep.gateway.transaction.WriteOutcome;
import java.util.List;
import java.util.Set;

/** The result of a {@code SHOW} that is deferred like a write's, so that it reflects the implicit commit that follows it. */
record ShownToken(Session session, String name) implements WriteOutcome {
    private static final Set<String> NAMES = Set.of("lockstep.token", "lockstep.session", "lockstep.commit_position");

    static boolean needsCommit(Session session, String name) {
        return NAMES.contains(name)
                && !session.coordinator().isInBlock()
                && (session.coordinator().rows().isActive() || session.schema().isActive());
    }

    @Override
    public boolean hasSucceeded() {
        return true;
    }

    @Override
    public long countRows() {
        return 1;
    }

    @Override
    public long sumReturnedBytes() {
        return 0;
    }

    @Override
    public List<Object[]> decodeReturnedRows() {
        return List.<Object[]>of(new Object[] {session.parameters().get(name)});
    }
}
