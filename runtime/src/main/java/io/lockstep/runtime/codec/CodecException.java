package io.lockstep.runtime.codec;

/** Reports bytes that are not a valid encoding. */
public sealed class CodecException extends RuntimeException permits UnknownTypeException {
    public CodecException(String message) {
        super(message);
    }

    public CodecException(String message, Throwable cause) {
        super(message, cause);
    }
}
