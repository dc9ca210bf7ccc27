package io.lockstep.testing.ddl;

import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * One effect of a transaction. Every row and object that it creates carries the transaction's id.
 *
 * @param target the number of a price table, or the id of the transaction that creates the table, column or check
 */
record Step(Kind kind, long target) {
    static final int PRICE_TABLE_COUNT = 2;
    static final int FILLING_ROW_COUNT = 3;

    enum Kind {
        REFILL,
        INSERT_PRICE,
        CREATE_TABLE,
        DROP_TABLE,
        INSERT_ROW,
        ADD_COLUMN,
        DROP_COLUMN,
        ADD_CHECK,
        DROP_CHECK,
        VIOLATE_CHECK;

        /** Returns the kind of step that this one needs to have committed, or null. */
        Kind getPrerequisite() {
            return switch (this) {
                case DROP_TABLE, INSERT_ROW -> CREATE_TABLE;
                case DROP_COLUMN -> ADD_COLUMN;
                case DROP_CHECK -> ADD_CHECK;
                default -> null;
            };
        }

        Kind getInverse() {
            return switch (this) {
                case CREATE_TABLE -> DROP_TABLE;
                case ADD_COLUMN -> DROP_COLUMN;
                case ADD_CHECK -> DROP_CHECK;
                default -> throw new IllegalArgumentException(this + " creates no object");
            };
        }

        boolean isDdl() {
            return this != INSERT_PRICE && this != INSERT_ROW && this != VIOLATE_CHECK;
        }
    }

    String getName() {
        return switch (kind) {
            case REFILL, INSERT_PRICE -> "prices_" + target;
            case CREATE_TABLE, DROP_TABLE, INSERT_ROW -> "table_" + target;
            case ADD_COLUMN, DROP_COLUMN -> "column_" + target;
            case ADD_CHECK, DROP_CHECK, VIOLATE_CHECK -> "check_" + target;
        };
    }

    /** With {@code isTargetCommitted}, a drop may say {@code IF EXISTS}, which must then not skip the object. */
    List<String> drawStatements(RandomGenerator random, long id, int key, boolean isTargetCommitted) {
        String name = getName();
        String droppedName = isTargetCommitted && random.nextBoolean() ? "IF EXISTS " + name : name;
        return switch (kind) {
            case REFILL -> drawRefill(random, id, key);
            case INSERT_PRICE -> List.of("INSERT INTO %s VALUES (%d, %d, %d, NULL)".formatted(name, key, -id, id));
            case CREATE_TABLE ->
                List.of(
                        "CREATE TABLE " + name + " (k int, writer bigint, PRIMARY KEY (k, writer))",
                        "INSERT INTO %s VALUES (%d, %d)".formatted(name, key, id));
            case DROP_TABLE -> List.of("DROP TABLE " + droppedName);
            case INSERT_ROW -> List.of("INSERT INTO %s VALUES (%d, %d)".formatted(name, key, id));
            case ADD_COLUMN ->
                drawAccess(random, "items", key, "ALTER TABLE items ADD COLUMN " + name + " bigint DEFAULT " + id);
            case DROP_COLUMN -> drawAccess(random, "items", key, "ALTER TABLE items DROP COLUMN " + droppedName);
            case ADD_CHECK ->
                drawAccess(
                        random,
                        "amounts",
                        key,
                        "ALTER TABLE amounts ADD CONSTRAINT %s CHECK (amount <> %d)".formatted(name, id));
            case DROP_CHECK -> drawAccess(random, "amounts", key, "ALTER TABLE amounts DROP CONSTRAINT " + droppedName);
            case VIOLATE_CHECK -> List.of("INSERT INTO amounts VALUES (%d, %d, %d)".formatted(key, id, target));
        };
    }

    /** Returns the statements that create a price table, with the filling of transaction 0. */
    List<String> listSchemaStatements() {
        return List.of(
                "CREATE TABLE parents_" + target + " (k int, id bigint, PRIMARY KEY (k, id))",
                formatCreateTable(getName()),
                formatInsertParent(0, 0),
                formatFilling(getName(), 0, 0),
                formatCreateView());
    }

    private List<String> drawRefill(RandomGenerator random, long id, int key) {
        String name = getName();
        String dropViewSql = "DROP MATERIALIZED VIEW " + name + "_view";
        int form = random.nextInt(5);
        if (form == 0) {
            String stagingName = "staging_" + id;
            return List.of(
                    formatCreateTable(stagingName),
                    formatInsertParent(id, key),
                    formatFilling(stagingName, id, key),
                    dropViewSql,
                    "DROP TABLE " + name,
                    "ALTER TABLE " + stagingName + " RENAME TO " + name,
                    formatCreateView());
        }
        List<String> statements = new ArrayList<>(
                form == 1
                        ? List.of("DROP TABLE " + name + " CASCADE", formatCreateTable(name), formatCreateView())
                        : List.of("TRUNCATE " + name));
        if (random.nextBoolean()) {
            // The old rows would violate their foreign key if they returned after this had committed.
            statements.add("DELETE FROM parents_%d WHERE k = %d".formatted(target, key));
        }
        statements.add(formatInsertParent(id, key));
        statements.add(formatFilling(name, id, key));
        return statements;
    }

    /** An access to the altered table makes the block apply its DDL before {@code COMMIT}. */
    private static List<String> drawAccess(RandomGenerator random, String table, int key, String ddl) {
        return random.nextBoolean() ? List.of(ddl) : List.of(ddl, "SELECT k FROM " + table + " WHERE k = " + key);
    }

    private String formatCreateTable(String name) {
        return """
                CREATE TABLE %s (k int, id bigint, writer bigint, parent bigint, PRIMARY KEY (k, id),
                FOREIGN KEY (k, parent) REFERENCES parents_%d)""".formatted(name, target);
    }

    private String formatCreateView() {
        return "CREATE MATERIALIZED VIEW %s_view AS SELECT k, id, writer FROM %s".formatted(getName(), getName());
    }

    private String formatInsertParent(long id, int key) {
        return "INSERT INTO parents_%d VALUES (%d, %d)".formatted(target, key, id);
    }

    private static String formatFilling(String table, long id, int key) {
        return "INSERT INTO %s SELECT %d, id, %d, %d FROM generate_series(1, %d) id"
                .formatted(table, key, id, id, FILLING_ROW_COUNT);
    }
}
