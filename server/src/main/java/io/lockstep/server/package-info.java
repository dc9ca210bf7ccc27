/** Wires roles into a node: configuration, metrics and the console. */
package io.lockstep.server;
