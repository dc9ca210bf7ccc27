package io.lockstep.gateway.transaction;

import java.util.List;

/** The result of a write statement, which is known only once the transaction has sent its calls. */
public interface WriteOutcome {
    /** The other methods require that this is true. */
    boolean hasSucceeded();

    long countRows();

    long sumReturnedBytes();

    /** Charges the work meter. The list may decode a row whenever it is read. */
    List<Object[]> decodeReturnedRows();
}
