/**
 * The audit: recomputes each view from its tables at one cut with the batch executor, compares the result with what
 * every replica serves at that cut, and repairs any difference. {@link io.lockstep.audit.AuditHost} is the entry class.
 */
package io.lockstep.audit;
