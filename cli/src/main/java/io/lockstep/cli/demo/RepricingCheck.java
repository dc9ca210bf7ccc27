package io.lockstep.cli.demo;

import com.google.common.base.Stopwatch;
import io.lockstep.bench.data.Scale;
import io.lockstep.bench.data.Servers;
import io.lockstep.client.DatabaseUrl;
import java.sql.SQLException;
import java.util.Locale;
import org.postgresql.PGConnection;

/** Changes the best seller's price on one node, and checks on another that all of its orders show the new price. */
final class RepricingCheck {
    /** Above every generated price. */
    private static final long PRICE_CENTS = 424_242;

    private RepricingCheck() {}

    static boolean run(DatabaseUrl url) throws SQLException {
        String isBestSeller = " WHERE product_id = " + Scale.BEST_SELLER_ID;
        String isRepriced = isBestSeller + " AND price_cents = " + PRICE_CENTS;
        try (java.sql.Connection writer = url.connect(0);
                java.sql.Connection reader = url.connect(1);
                java.sql.PreparedStatement mergeToken =
                        reader.prepareStatement("SELECT set_config('lockstep.token', ?, false)")) {
            long orderCount = Servers.queryLong(writer, "SELECT count(*) FROM orders" + isBestSeller);
            long pagesBefore = Servers.queryLong(reader, "SELECT count(*) FROM product_page" + isRepriced);

            Servers.queryLong(
                    writer,
                    "UPDATE products SET version = version + 1, price_cents = " + PRICE_CENTS + isBestSeller
                            + " RETURNING version");
            Stopwatch sinceAcknowledgement = Stopwatch.createStarted();
            mergeToken.setString(1, writer.unwrap(PGConnection.class).getParameterStatus("lockstep.token"));
            mergeToken.execute();
            long pagesAfter = Servers.queryLong(reader, "SELECT count(*) FROM product_page" + isRepriced);
            System.out.println("The token read answered " + sinceAcknowledgement + " after the acknowledgement.");

            long repricedCount = Servers.queryLong(reader, "SELECT count(*) FROM order_history" + isRepriced);
            System.out.printf(Locale.ROOT, "%,d of its %,d orders show the new price.%n", repricedCount, orderCount);
            return pagesBefore == 0 && pagesAfter == 1 && repricedCount == orderCount;
        }
    }
}
