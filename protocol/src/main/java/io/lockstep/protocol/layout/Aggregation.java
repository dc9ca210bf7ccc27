package io.lockstep.protocol.layout;

import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.plan.AggregateCall;
import java.util.List;

/**
 * How an index stores a view whose aggregates use columns of lookups. A small group is stored as its <em>members</em>, which
 * reads join and aggregate. A large one is stored as one row with its results. The spine ends with a column for the result of
 * each call, and one that is true for a member. The keys of the layout are all group keys, so a group's members are adjacent.
 * See journal/design/read-time-joins.md.
 *
 * @param lookupCount how many leading lookups belong to the members. The others are joined to the groups
 * @param filter selects the combined rows of the members that count
 * @param inputs over the combined row of a member: a value for each key of the layout, and then the operands of the calls
 * @param calls whose arguments, filters and sort keys are columns of {@code inputs}
 */
public record Aggregation(int lookupCount, Expression filter, List<Expression> inputs, List<AggregateCall> calls) {}
