package io.lockstep.runtime.codec;

import com.google.common.reflect.TypeToken;
import java.lang.reflect.Type;

/**
 * A type that {@link Codec} encodes as a value of type {@code T}, so that its own structure is not part of the format.
 * The type that declares {@link #toEncodedForm} also needs a public static method {@code fromEncodedForm(T)}.
 */
public interface EncodedAs<T> {
    T toEncodedForm();

    /** Returns the {@code T} of {@code type}. */
    static Type getFormType(Class<?> type) {
        return TypeToken.of(type)
                .resolveType(EncodedAs.class.getTypeParameters()[0])
                .getType();
    }
}
