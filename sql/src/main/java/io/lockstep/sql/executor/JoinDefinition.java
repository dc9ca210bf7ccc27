package io.lockstep.sql.executor;

import io.lockstep.sql.expression.Evaluator;
import io.lockstep.sql.plan.Plan;

/** A compiled join. */
record JoinDefinition(Plan.JoinKind kind, JoinInput left, JoinInput right, Evaluator residual) {}
