package io.lockstep.runtime.codec;

/**
 * A class that {@link Codec} encodes as a value of type {@code T}, so that its derived state is not part of the format.
 * It needs a public constructor that takes such a value.
 */
public interface EncodedAs<T> {
    T toEncodedForm();
}
