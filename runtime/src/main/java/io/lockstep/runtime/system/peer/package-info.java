/** Messages between nodes over TCP: the handshake, authentication, encryption and batching. */
package io.lockstep.runtime.system.peer;
