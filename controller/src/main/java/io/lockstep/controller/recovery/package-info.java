/** The forced recovery after a lost majority, and what shard nodes store for it. */
package io.lockstep.controller.recovery;
