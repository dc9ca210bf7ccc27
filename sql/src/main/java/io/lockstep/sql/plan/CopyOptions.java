package io.lockstep.sql.plan;

/** The format of COPY data, with the format's defaults filled in. */
public record CopyOptions(
        Format format, boolean hasHeader, char delimiter, String nullString, char quote, char escape) {
    /** The FORMAT option. */
    public enum Format {
        TEXT,
        CSV,
        BINARY,
        /** Rows in their stored form, each after its length. Backup and restore use it. */
        PACKED;

        public boolean isBinary() {
            return this == BINARY || this == PACKED;
        }
    }
}
