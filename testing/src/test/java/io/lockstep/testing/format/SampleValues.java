package io.lockstep.testing.format;

import com.google.common.collect.ImmutableMap;
import com.google.common.primitives.Primitives;
import com.google.common.reflect.TypeToken;
import io.lockstep.protocol.audit.AuditMessage;
import io.lockstep.protocol.cluster.ClusterSettings;
import io.lockstep.protocol.cluster.ReadFreshness;
import io.lockstep.runtime.Message;
import io.lockstep.runtime.codec.EncodedAs;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.type.SqlType;
import java.lang.reflect.Array;
import java.lang.reflect.Constructor;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/** Creates a value of any encoded type. Each field follows from its name, so two fields that swap change the bytes. */
final class SampleValues {
    /** The types without fields, and those that are recursive or refuse arbitrary fields. */
    private static final Map<Class<?>, IntFunction<Object>> FACTORIES =
            ImmutableMap.<Class<?>, IntFunction<Object>>builder()
                    .put(Boolean.class, seed -> seed % 2 == 0)
                    .put(Byte.class, seed -> (byte) seed)
                    .put(Integer.class, seed -> seed)
                    .put(Long.class, seed -> (long) seed)
                    .put(Double.class, seed -> (double) seed)
                    .put(BigDecimal.class, BigDecimal::valueOf)
                    .put(String.class, Integer::toString)
                    .put(Object.class, seed -> (long) seed)
                    .put(UUID.class, seed -> new UUID(0, seed))
                    .put(byte[].class, seed -> new byte[] {(byte) seed})
                    .put(int[].class, seed -> new int[] {seed})
                    .put(long[].class, seed -> new long[] {seed})
                    .put(Message.class, AuditMessage.CancelJob::new)
                    .put(Expression.class, seed -> new Expression.Column(seed, SqlType.TEXT))
                    .put(Plan.class, seed -> new Plan.ViewScan(seed, "", List.of(), List.of()))
                    .put(Catalog.class, Catalog.EMPTY.withFeatureVersion(1)::withVersion)
                    .put(
                            ClusterSettings.class,
                            _ -> new ClusterSettings(
                                    1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 600, 700, 3, 5, new ReadFreshness(true, 12, 13, 14)))
                    .buildOrThrow();

    private static final int SEED_LIMIT = 8191;

    private SampleValues() {}

    static <T> T createSample(Class<T> type) {
        try {
            return type.cast(createValue(type, ""));
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException("cannot create a " + type.getName() + ": add a factory to SampleValues", e);
        }
    }

    private static Object createValue(Type type, String path) throws ReflectiveOperationException {
        Class<?> raw = Primitives.wrap(TypeToken.of(type).getRawType());
        IntFunction<Object> factory = FACTORIES.get(raw);
        if (factory != null) {
            return factory.apply(Math.floorMod(path.hashCode(), SEED_LIMIT));
        } else if (raw.isRecord()) {
            return createRecord(raw, path);
        } else if (raw.isEnum()) {
            return raw.getEnumConstants()[0];
        } else if (raw.isSealed()) {
            return createValue(raw.getPermittedSubclasses()[0], path);
        } else if (raw.isArray()) {
            Object array = Array.newInstance(raw.getComponentType(), 1);
            Array.set(array, 0, createValue(raw.getComponentType(), path));
            return array;
        } else if (EncodedAs.class.isAssignableFrom(raw)) {
            Type formType = EncodedAs.getFormType(raw);
            return raw.getMethod("fromEncodedForm", TypeToken.of(formType).getRawType())
                    .invoke(null, createValue(formType, path));
        }
        Type[] arguments = ((ParameterizedType) type).getActualTypeArguments();
        Object element = createValue(arguments[0], path);
        if (raw == Map.class) {
            return Map.of(element, createValue(arguments[1], path + ".value"));
        }
        return raw == Set.class ? Set.of(element) : List.of(element);
    }

    private static Object createRecord(Class<?> type, String path) throws ReflectiveOperationException {
        RecordComponent[] components = type.getRecordComponents();
        Object[] fields = new Object[components.length];
        for (int index = 0; index < fields.length; index++) {
            fields[index] = createValue(components[index].getGenericType(), path + "." + components[index].getName());
        }
        Constructor<?> constructor = type.getDeclaredConstructor(
                Stream.of(components).map(RecordComponent::getType).toArray(Class<?>[]::new));
        constructor.setAccessible(true);
        return constructor.newInstance(fields);
    }
}
