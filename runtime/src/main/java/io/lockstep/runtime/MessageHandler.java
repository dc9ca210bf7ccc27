package io.lockstep.runtime;

/** Receives the messages of one endpoint, on the event loop of its lane. */
@FunctionalInterface
public interface MessageHandler {
    void onMessage(Address sender, Message message);
}
