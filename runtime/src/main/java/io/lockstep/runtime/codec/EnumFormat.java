package io.lockstep.runtime.codec;

import io.lockstep.runtime.codec.TypeSchema.Member;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The format of an enum: the index of the constant in its {@link TypeSchema}. */
final class EnumFormat implements Format {
    private final Class<?> type;
    private final int[] numbersByOrdinal;
    private final @Nullable Object[] constantsByNumber;

    EnumFormat(Class<?> type, List<Member> members) {
        Object[] constants = type.getEnumConstants();
        this.type = type;
        this.numbersByOrdinal = new int[constants.length];
        this.constantsByNumber = new Object[members.size()];
        List<Member> declared = TypeSchema.listDeclaredMembers(type);
        for (int ordinal = 0; ordinal < constants.length; ordinal++) {
            numbersByOrdinal[ordinal] = members.indexOf(declared.get(ordinal));
            constantsByNumber[numbersByOrdinal[ordinal]] = constants[ordinal];
        }
    }

    @Override
    @SuppressWarnings("EnumOrdinal") // It only indexes a table in memory.
    public void writeContent(ValueWriter output, Object value) {
        output.bytes().writeVarInt(numbersByOrdinal[((Enum<?>) value).ordinal()]);
    }

    @Override
    public Object readContent(ByteReader input, int end) {
        int number = input.readVarInt();
        Object constant = number >= 0 && number < constantsByNumber.length ? constantsByNumber[number] : null;
        if (constant == null) {
            throw new UnknownTypeException(type.getName() + " has no constant with the number " + number);
        }
        return constant;
    }
}
