/** The distribution of lookup rows to the view partitions that reference them. */
package io.lockstep.projector.operator.lookup;
