/** Memory for blocks that the garbage collector does not trace, with one writer and lock-free readers. */
package io.lockstep.view.memory;
