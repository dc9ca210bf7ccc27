/** Prepared statements, portals, and the dispatch of each kind of statement. */
package io.lockstep.gateway.statement;
