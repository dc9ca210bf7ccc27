package io.lockstep.runtime.codec;

import com.google.common.base.Throwables;
import com.google.common.reflect.TypeToken;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Method;
import java.lang.reflect.Type;

/** The format of an {@link EncodedAs}, which is that of its encoded form. */
record EncodedAsFormat(Class<?> type, MethodHandle factory, Format encodedForm) implements Format {
    static Format create(Class<?> type, Formats formats) {
        Type formType = EncodedAs.getFormType(type);
        try {
            Method factory = type.getMethod("toEncodedForm")
                    .getDeclaringClass()
                    .getMethod("fromEncodedForm", TypeToken.of(formType).getRawType());
            return new EncodedAsFormat(
                    type,
                    MethodHandles.lookup().unreflect(factory).asType(MethodType.genericMethodType(1)),
                    formats.getFormat(formType));
        } catch (ReflectiveOperationException e) {
            throw new IllegalArgumentException(
                    type.getName() + " has no public method fromEncodedForm(" + formType.getTypeName() + ")", e);
        }
    }

    @Override
    public void writeContent(ValueWriter output, Object value) {
        encodedForm.writeContent(output, ((EncodedAs<?>) value).toEncodedForm());
    }

    @Override
    public Object readContent(ByteReader input, int end) {
        Object form = encodedForm.readContent(input, end);
        try {
            return type.cast((Object) factory.invokeExact(form));
        } catch (Throwable e) {
            Throwables.throwIfInstanceOf(e, Error.class);
            throw new CodecException("invalid " + type.getName(), e);
        }
    }
}
