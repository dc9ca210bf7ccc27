package io.lockstep.protocol.cluster;

import io.lockstep.sql.catalog.CatalogChange;
import io.lockstep.sql.catalog.ChangePreconditions;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** A change to the controller's state. {@link ControllerClient} documents each one. */
public sealed interface ControllerCommand {
    record ChangeCatalog(
            CatalogChange change,
            @Nullable Integer expectedNextId,
            @Nullable ChangePreconditions preconditions) implements ControllerCommand {}

    record Rebuild(int relationId) implements ControllerCommand {}

    record Cancel(UUID requestId) implements ControllerCommand {}

    record AlterSystem(String name, String value) implements ControllerCommand {}

    record AllocateSequenceRange(int counterId, int count) implements ControllerCommand {}

    record SetSequenceCallCount(int counterId, long callCount) implements ControllerCommand {}

    record TryLock(long sessionId, String key, boolean shared) implements ControllerCommand {}

    record Unlock(long sessionId, String key, boolean shared) implements ControllerCommand {}

    record OpenChangeFeed(long sessionId, List<Integer> relationIds, long startCut) implements ControllerCommand {}

    record CloseChangeFeed(long sessionId, long dataflowId, boolean hasCompletedCut) implements ControllerCommand {
        /** The {@code dataflowId} that stands for every feed of the session. */
        public static final long ALL_FEEDS = -1;
    }

    record RecordAudit(AuditRecord audit) implements ControllerCommand {}
}
