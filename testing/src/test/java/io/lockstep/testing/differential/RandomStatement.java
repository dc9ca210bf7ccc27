package io.lockstep.testing.differential;

import com.google.common.collect.Lists;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A request, and the facts about it that decide which differences from PostgreSQL the manual allows.
 *
 * @param isOrdered whether the order of the result rows is defined
 * @param unoptimizedQuery returns the same rows as a read, or as many as a write changes, without any access path or pushdown
 * @param writes one element for each write in the request
 */
record RandomStatement(
        StatementForm form,
        Request request,
        boolean isOrdered,
        @Nullable Request unoptimizedQuery,
        List<Write> writes) {
    /**
     * One {@code INSERT}, {@code COPY}, {@code UPDATE} or {@code DELETE}.
     *
     * @param namedShardKeys the values that its condition equates with the shard key, which it may lock without writing a row
     * @param refusals the SQLSTATEs with which the manual refuses it, whatever the rows
     * @param hasRowOrder whether it processes its rows in a defined order
     * @param hasGlobalConstraints whether a constraint may take it to further shards, which check it after the statement's own
     */
    record Write(
            Relation table,
            Set<String> namedShardKeys,
            Set<String> refusals,
            boolean hasRowOrder,
            boolean hasGlobalConstraints) {}

    /** Combines {@code parts} into a {@link StatementForm#BATCH} or {@link StatementForm#PIPELINE}. */
    static RandomStatement combine(StatementForm form, List<RandomStatement> parts) {
        List<Request> requests = Lists.transform(parts, RandomStatement::request);
        return new RandomStatement(
                form,
                form == StatementForm.BATCH ? Request.createBatch(requests) : Request.createPipeline(requests),
                false,
                null,
                parts.stream().flatMap(part -> part.writes.stream()).toList());
    }
}
