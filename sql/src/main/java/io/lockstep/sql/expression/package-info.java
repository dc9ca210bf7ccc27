/** Bound, typed expressions: their construction, coercion and compilation into evaluators. */
package io.lockstep.sql.expression;
