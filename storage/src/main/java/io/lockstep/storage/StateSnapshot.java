package io.lockstep.storage;

/** The content of a state store at one instant. */
public interface StateSnapshot extends StateReader, AutoCloseable {
    @Override
    void close();
}
