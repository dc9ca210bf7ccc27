package io.lockstep.bench.report;

import java.util.Locale;

/** A latency that the benchmark reports, with its limit at the 99th percentile. */
public enum Measure {
    PRODUCT_PAGE(true, 10),
    ORDER_HISTORY(true, 10),
    SELLER_DASHBOARD(true, 10),
    /** A check that reads all orders of a customer. It has no limit, because its size has none. */
    WHOLE_HISTORY(false, Double.POSITIVE_INFINITY),
    WRITE(false, 25),
    /** From a write's acknowledgement to the answer of a read with its token on another node. */
    TOKEN_READ(false, 25),
    BEST_SELLER_TOKEN_READ(false, 25),
    /** From a write's acknowledgement until a read without its token shows it. */
    VISIBILITY(false, 100),
    /** {@code SELECT 1}, which shows the latency that the machines and the network add by themselves. */
    PROBE(false, Double.POSITIVE_INFINITY);

    final boolean isPage;
    final double p99LimitMillis;

    Measure(boolean isPage, double p99LimitMillis) {
        this.isPage = isPage;
        this.p99LimitMillis = p99LimitMillis;
    }

    boolean countsAsRead() {
        return this != WRITE && this != VISIBILITY && this != PROBE;
    }

    @com.fasterxml.jackson.annotation.JsonValue
    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
