/**
 * Incremental relational operators over weighted rows (Z-sets). They are pulled one change at a time, so a step can
 * pause anywhere. The output sequence depends only on the input sequences, never on pauses or on what is cached.
 */
package io.lockstep.projector.operator;
