/** Memory outside the Java heap. */
package io.lockstep.runtime.memory;
