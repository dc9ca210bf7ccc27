/** Table rows for the stages: a scan at the start cut, then the shards' committed changes, grouped by cut. */
package io.lockstep.projector.input;
