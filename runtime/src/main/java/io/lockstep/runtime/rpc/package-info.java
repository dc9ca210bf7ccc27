/** Requests and responses with timeouts, on top of one-way messages. */
package io.lockstep.runtime.rpc;
