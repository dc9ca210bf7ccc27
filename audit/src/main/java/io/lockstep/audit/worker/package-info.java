/** Runs the jobs of audits on one node. {@link io.lockstep.audit.worker.AuditWorker} is the entry class. */
package io.lockstep.audit.worker;
