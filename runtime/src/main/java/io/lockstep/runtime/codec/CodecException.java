package io.lockstep.runtime.codec;

/** Reports bytes that are not a valid encoding. */
public final class CodecException extends RuntimeException {
    public CodecException(String message) {
        super(message);
    }

    public CodecException(String message, Throwable cause) {
        super(message, cause);
    }
}
