package io.lockstep.audit;

import io.lockstep.protocol.audit.AuditMessage;
import io.lockstep.runtime.Message;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The unanswered request, if any, of a caller that polls. */
final class PendingPoll {
    private @Nullable Consumer<Message> responder;

    void setResponder(Consumer<Message> value) {
        responder = value;
    }

    boolean isWaiting() {
        return responder != null;
    }

    void sendKeepAlive() {
        sendResponse(new AuditMessage.Running());
    }

    void sendResponse(Message response) {
        if (responder != null) {
            responder.accept(response);
            responder = null;
        }
    }
}
