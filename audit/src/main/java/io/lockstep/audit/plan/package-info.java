/** Turns the queries of views into stages of jobs that exchange rows. {@link io.lockstep.audit.plan.ReferencePlan} is the entry class. */
package io.lockstep.audit.plan;
