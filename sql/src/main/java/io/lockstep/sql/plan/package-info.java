/** Bound statements, logical plans, their rewrites and access paths. */
package io.lockstep.sql.plan;
