/** Parser adapter, catalog, analyzer, planner, expressions and the batch executor. */
package io.lockstep.sql;
