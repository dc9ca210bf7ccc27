package io.lockstep.storage;

/** The Java representation of an encoded field; see {@link RowCodec#typeAt}. */
public enum FieldType {
    NULL,
    BOOLEAN,
    LONG,
    DOUBLE,
    /** The payload is the plain ASCII form, which is also PostgreSQL's text format. */
    DECIMAL,
    /** The payload is UTF-8. */
    TEXT,
    /** The payload is 16 big-endian bytes. */
    UUID_VALUE,
    BYTES,
    /** The payload is a row of the elements. */
    ARRAY
}
