package io.lockstep.runtime.codec;

import com.google.common.reflect.TypeToken;
import java.lang.reflect.Constructor;
import org.jspecify.annotations.Nullable;

/** The format of an {@link EncodedAs}, which is that of its encoded form. */
record EncodedAsFormat(Constructor<?> constructor, Format encodedForm) implements Format {
    static Format forClass(Class<?> type) {
        TypeToken<?> formType = TypeToken.of(type).resolveType(EncodedAs.class.getTypeParameters()[0]);
        try {
            return new EncodedAsFormat(type.getConstructor(formType.getRawType()), Formats.forType(formType.getType()));
        } catch (NoSuchMethodException e) {
            throw new IllegalArgumentException(type.getName() + " has no public constructor that takes " + formType, e);
        }
    }

    @Override
    public void write(ByteWriter output, @Nullable Object value) {
        encodedForm.write(output, value == null ? null : ((EncodedAs<?>) value).toEncodedForm());
    }

    @Override
    public @Nullable Object read(ByteReader input) {
        Object form = encodedForm.read(input);
        try {
            return form == null ? null : constructor.newInstance(form);
        } catch (ReflectiveOperationException e) {
            throw new CodecException("invalid " + constructor.getName(), e);
        }
    }
}
