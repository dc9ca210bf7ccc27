package io.lockstep.sql.catalog;

import io.lockstep.runtime.work.WorkMeter;
import io.lockstep.sql.Identifiers;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.type.EnumReference;
import io.lockstep.sql.type.SqlType;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A definition that has no rows. It is versioned, rolled back and backed up with the relations, and shares their names. */
public sealed interface Declaration extends CatalogObject {
    /** A schema other than {@code public}. The stored names of its objects start with its {@code name}, which ends with a dot. */
    record Schema(int id, String name) implements Declaration {
        public static String createPrefix(String schemaName) {
            return schemaName + ".";
        }

        public String getSchemaName() {
            return name.substring(0, name.length() - 1);
        }
    }

    /** An enum, whose array type has the next id. See {@link EnumReference} for the {@code values}. */
    record EnumType(int id, String name, List<String> values) implements Declaration {
        /** A sort key has four digits before the point. */
        public static final int MAX_LABEL_COUNT = 9999;

        public SqlType toType() {
            return SqlType.ofEnum(new EnumReference(id, name, List.of()));
        }

        public boolean hasLabel(String label) {
            return EnumReference.findLabel(values, label) >= 0;
        }

        /** Adds {@code label} before or after {@code neighbor}, or last if that is null. */
        public EnumType addLabel(String label, @Nullable String neighbor, boolean isBefore) {
            if (hasLabel(label)) {
                throw new SqlException(SqlState.DUPLICATE_OBJECT, "enum label \"" + label + "\" already exists");
            }
            if (!Identifiers.truncate(label, Identifiers.MAX_BYTE_LENGTH).equals(label)) {
                throw new SqlException(
                        SqlState.INVALID_NAME,
                        "enum label \"" + label + "\" exceeds " + Identifiers.MAX_BYTE_LENGTH + " bytes");
            }
            if (values.size() == MAX_LABEL_COUNT) {
                throw new SqlException(
                        SqlState.PROGRAM_LIMIT_EXCEEDED, "an enum has at most " + MAX_LABEL_COUNT + " labels");
            }
            if (neighbor != null && !hasLabel(neighbor)) {
                throw new SqlException(
                        SqlState.INVALID_PARAMETER_VALUE, "\"" + neighbor + "\" is not an existing enum label");
            }
            WorkMeter.chargeWork(values.size());
            int index =
                    neighbor == null ? values.size() : EnumReference.findLabel(values, neighbor) + (isBefore ? 0 : 1);
            BigDecimal previous = index == 0 ? BigDecimal.ZERO : EnumReference.getSortOrder(values.get(index - 1));
            BigDecimal sortOrder = index == values.size()
                    ? previous.add(BigDecimal.ONE)
                    : previous.add(EnumReference.getSortOrder(values.get(index)))
                            .multiply(new BigDecimal("0.5"));
            List<String> extended = new ArrayList<>(values);
            extended.add(index, EnumReference.createValue(sortOrder, label));
            return new EnumType(id, name, List.copyOf(extended));
        }
    }

    /**
     * A comment.
     *
     * @param ownerId the definition that contains the object {@code objectId}, and whose removal takes the comment along
     * @param attributeNumber the ordinal of a column plus one, or 0 for the whole object
     */
    record Comment(int id, int ownerId, int objectId, int attributeNumber, String text) implements Declaration {
        static String createName(long objectId, long attributeNumber) {
            return "." + objectId + "." + attributeNumber;
        }

        @Override
        public String name() {
            return createName(objectId, attributeNumber);
        }
    }

    /**
     * The properties of the database.
     *
     * @param settings the defaults of all sessions, by parameter name
     * @param foldsUnicodeCase fixed when the cluster is created or restored, since views and constraints depend on it
     */
    record Database(Map<String, String> settings, boolean foldsUnicodeCase) implements Declaration {
        public static final int ID = 5;

        /** What holds in a catalog without this declaration. */
        static final Database DEFAULT = new Database(Map.of(), /* foldsUnicodeCase= */ false);

        /** Returns the value of {@code lc_ctype}. */
        public String getCharacterType() {
            return foldsUnicodeCase ? "C.UTF-8" : "C";
        }

        @Override
        public int id() {
            return ID;
        }

        @Override
        public String name() {
            return ".";
        }
    }
}
