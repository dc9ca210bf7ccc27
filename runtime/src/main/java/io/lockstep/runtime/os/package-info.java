/** Operating system calls that the JDK does not expose. */
package io.lockstep.runtime.os;
