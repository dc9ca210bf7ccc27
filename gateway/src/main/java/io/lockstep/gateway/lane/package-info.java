/** The clients, caches and limits that the sessions of one event loop, or of one node, share. */
package io.lockstep.gateway.lane;
