package io.lockstep.projector.stage;

/** Reports that the next input of a stage is no longer retained anywhere. */
public final class InputUnavailableException extends RuntimeException {
    public InputUnavailableException(String message) {
        super(message, null, false, false);
    }
}
