package io.lockstep.runtime.codec;

import java.util.zip.CRC32C;

/** The checksum of stored records and tokens. */
public final class Checksums {
    private Checksums() {}

    public static int computeCrc32c(byte[] bytes, int offset, int length) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, offset, length);
        return (int) checksum.getValue();
    }
}
