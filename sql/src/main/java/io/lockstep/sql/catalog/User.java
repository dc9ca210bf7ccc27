package io.lockstep.sql.catalog;

/** A login. {@code scramVerifier} has PostgreSQL's {@code SCRAM-SHA-256$...} format. */
public record User(int id, String name, String scramVerifier, Privilege privilege) implements CatalogObject {
    /** Omits the verifier, so that logging a catalog reveals no secret. */
    @Override
    public String toString() {
        return "User[" + name + ", " + privilege + "]";
    }
}
