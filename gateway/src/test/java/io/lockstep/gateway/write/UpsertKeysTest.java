package io.lockstep.gateway.write;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.sql.catalog.Table;
import io.lockstep.sql.catalog.TableColumn;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.Expressions;
import io.lockstep.sql.plan.WritePlan;
import io.lockstep.sql.plan.WritePlan.OnConflict;
import io.lockstep.sql.type.SqlType;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class UpsertKeysTest {
    @Test
    void largestUpsertReservesOnlyItsHashTable() {
        Table table = Table.of(1, "t", List.of(TableColumn.of("id", SqlType.BIGINT, true)), List.of(0));
        Expression id = new Expression.Parameter(0, SqlType.BIGINT);
        OnConflict onConflict =
                new OnConflict(OnConflict.PRIMARY_KEY, List.of(new WritePlan.Assignment(0, id)), Expressions.TRUE);
        UpsertKeys keys = requireNonNull(
                UpsertKeys.create(table, new WritePlan.Insert(table.id(), id, List.of(id), onConflict, List.of())));
        assertThat(LongStream.range(0, 3_000_000).anyMatch(hash -> keys.addKey(OptionalLong.of(hash))))
                .isFalse();
        assertThat(keys.estimateBytes()).isEqualTo(32 << 20);
    }
}
