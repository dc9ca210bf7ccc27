package io.lockstep.shard.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.protocol.cluster.LockId;
import io.lockstep.protocol.shard.ShardPlan;
import io.lockstep.shard.execution.CompiledPlan;
import io.lockstep.shard.execution.WriteSet;
import io.lockstep.sql.analyzer.Analyzer;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.function.EvaluationContext;
import io.lockstep.sql.parser.SqlParser;
import io.lockstep.sql.plan.Command;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class TransactionTest {
    @Test
    void distinctPlansOfOneTableShareOneSchema() {
        Catalog catalog = Catalog.EMPTY.apply(
                ((Command.Ddl) analyzeStatement(Catalog.EMPTY, "CREATE TABLE items (id int PRIMARY KEY)")).change());
        Transaction transaction = new Transaction(new LockId.Rows(1, 1), 0, new WriteSet());
        transaction.claim = new LockClaim(transaction.id, List.of(new byte[1]));
        for (int id = 0; id < 10; id++) {
            var write = (Command.Write) analyzeStatement(catalog, "INSERT INTO items VALUES (" + id + ")");
            int tableId = write.plan().tableId();
            transaction.becomeIdle(List.of(new CompiledPlan(new ShardPlan.Definition(
                    catalog.version(),
                    ShardPlan.listRelatedTables(catalog, tableId),
                    new int[] {tableId},
                    write.plan(),
                    null,
                    null))));
        }
        assertThat(transaction.usedSchemas).hasSize(1);
    }

    private static Command analyzeStatement(Catalog catalog, String sql) {
        return new Analyzer(catalog, Map.of(), EvaluationContext.EMPTY)
                .analyze(SqlParser.parse(sql), List.of())
                .command();
    }
}
