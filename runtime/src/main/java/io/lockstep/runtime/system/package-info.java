/** The runtime of a real process: threads, sockets and files. Only the server depends on this package. */
package io.lockstep.runtime.system;
