/** Event loop, clock, network and disk interfaces, and their real implementations. */
package io.lockstep.runtime;
