package io.lockstep.bench.data;

import static com.google.common.base.Preconditions.checkArgument;

/** The size of a Nestmarket data set. */
public record Scale(long customerCount, long productCount) {
    public static final long BEST_SELLER_ID = 1;
    private static final long MIN_CUSTOMER_COUNT = 40;
    private static final long PRODUCTS_PER_SELLER = 10;

    /** The ids of loaded products are at most this, and those that a run inserts are above it. */
    public static final long MAX_PRODUCT_COUNT = 1_000_000_000;

    public Scale {
        checkArgument(
                customerCount >= MIN_CUSTOMER_COUNT,
                "Nestmarket needs at least %s customers, not %s",
                MIN_CUSTOMER_COUNT,
                customerCount);
        checkArgument(
                productCount >= PRODUCTS_PER_SELLER && productCount <= MAX_PRODUCT_COUNT,
                "Nestmarket needs %s to %s products, not %s",
                PRODUCTS_PER_SELLER,
                MAX_PRODUCT_COUNT,
                productCount);
    }

    /** Creates the standard proportions. */
    public Scale(long customerCount) {
        this(customerCount, customerCount * 3 / 4);
    }

    public long sellerCount() {
        return productCount / PRODUCTS_PER_SELLER;
    }

    long orderCount() {
        return customerCount * 50;
    }

    long reviewCount() {
        return customerCount * 5;
    }

    public long getSellerId(long productId) {
        return (productId - 1) * (productId - 1) / productCount * sellerCount() / productCount + 1;
    }
}
