/** Messages between roles, and the clients that send them. */
package io.lockstep.protocol;
