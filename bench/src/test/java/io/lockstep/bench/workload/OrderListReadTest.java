package io.lockstep.bench.workload;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import io.lockstep.bench.report.Measure;
import io.lockstep.bench.wire.ResultRow;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OrderListReadTest {
    private final List<String> violations = new ArrayList<>();
    private final SessionChecker session = new SessionChecker(violations::add);

    /** Rows are "customer order product price version order_count"; a slash separates two reads of one session. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            1 9 7 100 2 2; 1 8 7 100 1 2  | two versions of product 7
            1 9 7 100 2 2; 1 8 7 150 2 2  | two versions of product 7
            1 9 7 100 2 2; 1 9 7 100 2 2  | repeats order 9
            1 8 7 100 2 2; 1 9 7 100 2 2  | wrong key, order or order_count
            2 9 7 100 2 1                 | wrong key, order or order_count
            1 9 7 100 2 2                 | has 1 rows, but order_count is 2
            1 9 7 100 2 1 / 1 9 7 100 1 1 | version of product 7 went from 2 to 1
            1 9 7 100 2 2; 1 8 7 100 2 2 / 1 8 7 100 2 1 | order_count of customer 1 went from 2 to 1
            """)
    void reportsWrongPage(String pages, String expectedViolation) {
        Splitter.on('/').split(pages).forEach(page -> answer(new OrderListRead(Query.ORDER_HISTORY, 1L), page));
        assertThat(violations).singleElement().asString().contains(expectedViolation);
    }

    @Test
    void acceptsConsistentPage() {
        answer(new OrderListRead(Query.ORDER_HISTORY, 1L), "1 9 7 100 2 2; 1 8 7 100 2 2");
        assertThat(violations).isEmpty();
    }

    @Test
    void reportsTokenReadThatMissesItsWrite() {
        answer(
                new ReadBack(
                        new OrderListRead(Query.ORDER_HISTORY, 1L),
                        row -> row.getLong(1) == 10,
                        Measure.TOKEN_READ,
                        "T"),
                "1 9 7 100 2 1");
        assertThat(violations).singleElement().asString().contains("misses the write");
    }

    private void answer(Operation read, String page) {
        for (String row : Splitter.on(';').trimResults().split(page)) {
            Object[] values = row.split(" ", -1);
            ByteBuffer message = ByteBuffer.allocate(256).putShort((short) 12);
            Splitter.on(' ')
                    .split("%s %s x x x x %s x %s %s x %s".formatted(values))
                    .forEach(value -> message.putInt(value.length()).put(value.getBytes(UTF_8)));
            read.onRow(new ResultRow(message.array()).wrap(message.flip()), session);
        }
        read.onSuccess(session);
    }
}
