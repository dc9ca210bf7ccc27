/** Event loop threads and their sockets, which client and peer connections share. */
package io.lockstep.runtime.system.transport;
