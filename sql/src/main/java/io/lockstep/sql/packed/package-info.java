/** Evaluates expressions over packed rows, without decoding the fields that they only copy, compare or add. */
package io.lockstep.sql.packed;
