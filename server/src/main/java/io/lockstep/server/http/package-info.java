/** The HTTP endpoints of a node, including the console. */
package io.lockstep.server.http;
