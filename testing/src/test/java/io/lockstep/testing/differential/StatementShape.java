package io.lockstep.testing.differential;

/**
 * Determines a statement apart from its values.
 *
 * @param fixesShardKey whether the statement stays under the shard key value of its transaction
 * @param readsViews whether it may read views, which do not show the uncommitted writes of its transaction
 */
record StatementShape(
        StatementForm form,
        String tableName,
        long seed,
        boolean isPrepared,
        boolean fixesShardKey,
        boolean readsViews) {
    RandomStatement drawStatement(Schema schema, RandomValues values) {
        var context = new StatementContext(
                this,
                new Choices(seed),
                values,
                schema,
                schema.findTable(tableName).orElse(schema.tables().getFirst()));
        return switch (form) {
            case INSERT_VALUES, INSERT_SELECT, INSERT_UNNEST, UPSERT -> new RandomInserts(context).drawInsert();
            case COPY -> new RandomInserts(context).drawCopy();
            case TABLE_READ, JOIN_READ, AGGREGATE_READ, PAGE_READ -> new RandomReads(context).drawRead();
            default -> new RandomModifications(context).drawModification();
        };
    }
}
