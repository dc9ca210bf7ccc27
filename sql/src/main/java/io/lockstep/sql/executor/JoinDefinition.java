package io.lockstep.sql.executor;

import io.lockstep.sql.expression.Evaluator;
import io.lockstep.sql.plan.Plan;

/** A compiled join. The rows of each input hold its columns followed by its key values. */
record JoinDefinition(
        Plan.JoinKind kind, int leftColumnCount, int rightColumnCount, int keyCount, Evaluator residual) {}
