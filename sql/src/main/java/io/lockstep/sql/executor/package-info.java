/**
 * The batch executor: runs any plan on an event loop, in bounded slices and bounded memory. It shares no join or
 * aggregate code with incremental view maintenance, so the audit can use it as an independent reference.
 */
package io.lockstep.sql.executor;
