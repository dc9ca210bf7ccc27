package io.lockstep.pgwire;

/** Receives the data of {@code COPY FROM STDIN}. An exception from a method is passed to {@link #onCopyFail}. */
public interface CopyInHandler {
    /** Handles a fragment, whose boundaries need not be those of rows. {@code bytes} is valid only during the call. */
    void onCopyData(byte[] bytes, int offset, int length);

    void onCopyDone();

    void onCopyFail(Throwable failure);
}
