package io.lockstep.sql.catalog;

import java.util.List;

/** The permission for one operation on one table, view or sequence. */
public record Grant(int relationId, Operation operation) implements Comparable<Grant> {
    /** PostgreSQL's privileges on relations. {@code USAGE} applies only to sequences. */
    public enum Operation {
        SELECT,
        INSERT,
        UPDATE,
        DELETE,
        USAGE;

        /** Returns the abbreviation in PostgreSQL's access lists. */
        public char getLetter() {
            return switch (this) {
                case SELECT -> 'r';
                case INSERT -> 'a';
                case UPDATE -> 'w';
                case DELETE -> 'd';
                case USAGE -> 'U';
            };
        }

        /** Returns the privilege that allows this operation on every relation. */
        public Privilege getIncludingPrivilege() {
            return this == SELECT ? Privilege.READ : Privilege.WRITE;
        }

        public static List<Operation> listApplicable(CatalogObject relation) {
            return relation instanceof Sequence
                    ? List.of(SELECT, UPDATE, USAGE)
                    : List.of(SELECT, INSERT, UPDATE, DELETE);
        }
    }

    @Override
    public int compareTo(Grant other) {
        return relationId != other.relationId
                ? Integer.compare(relationId, other.relationId)
                : operation.compareTo(other.operation);
    }
}
