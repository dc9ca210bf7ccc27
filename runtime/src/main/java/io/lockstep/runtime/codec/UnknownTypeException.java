package io.lockstep.runtime.codec;

/** Reports a well-formed value with a type id or an enum constant that this release does not have. */
public final class UnknownTypeException extends CodecException {
    UnknownTypeException(String message) {
        super(message + "; another release wrote it");
    }
}
