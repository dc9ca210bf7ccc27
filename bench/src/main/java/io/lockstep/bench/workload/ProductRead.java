package io.lockstep.bench.workload;

import io.lockstep.bench.report.Measure;
import io.lockstep.bench.wire.PipelinedConnection;
import io.lockstep.bench.wire.ResultRow;

/** Reads a product page, which must have exactly one row. */
final class ProductRead implements Operation {
    static final int PRICE_COLUMN = 2;
    static final int VERSION_COLUMN = 3;
    static final int REVIEW_COUNT_COLUMN = 5;

    private final long productId;
    private int rowCount;

    ProductRead(long productId) {
        this.productId = productId;
    }

    @Override
    public Measure measure() {
        return Measure.PRODUCT_PAGE;
    }

    @Override
    public long routingKey() {
        return productId;
    }

    @Override
    public void send(PipelinedConnection connection) {
        rowCount = 0;
        Query.PRODUCT_PAGE.send(connection, productId);
    }

    @Override
    public void onRow(ResultRow row, SessionChecker session) {
        rowCount++;
        if (row.getLong(0) != productId) {
            session.reportViolation(this + " shows product " + row.getLong(0));
        }
        session.observeProductVersion(productId, row.getLong(VERSION_COLUMN));
    }

    @Override
    public void onSuccess(SessionChecker session) {
        if (rowCount != 1) {
            session.reportViolation(this + " has " + rowCount + " rows");
        }
    }

    @Override
    public String toString() {
        return "the page of product " + productId;
    }
}
