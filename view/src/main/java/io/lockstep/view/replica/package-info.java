/** The writer's side of view replicas: applying frames, recovery, repair and the memory limit. It runs on one event loop. */
package io.lockstep.view.replica;
