package io.lockstep.bench.data;

import static com.google.common.base.Preconditions.checkArgument;

/** The size of a Nestmarket data set. */
public record Scale(long customerCount) {
    public static final long BEST_SELLER_ID = 1;
    private static final long MIN_CUSTOMER_COUNT = 40;

    public Scale {
        checkArgument(
                customerCount >= MIN_CUSTOMER_COUNT,
                "Nestmarket needs at least %s customers, not %s",
                MIN_CUSTOMER_COUNT,
                customerCount);
    }

    public long sellerCount() {
        return customerCount * 3 / 40;
    }

    public long productCount() {
        return customerCount * 3 / 4;
    }

    long orderCount() {
        return customerCount * 50;
    }

    long reviewCount() {
        return customerCount * 5;
    }

    public long getSellerId(long productId) {
        return (productId - 1) * (productId - 1) / productCount() * sellerCount() / productCount() + 1;
    }
}
