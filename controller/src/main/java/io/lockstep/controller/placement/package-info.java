/** Pure functions that decide which nodes host which replicas. */
package io.lockstep.controller.placement;
