/** Memory budgets, and memory outside the Java heap. */
package io.lockstep.runtime.memory;
