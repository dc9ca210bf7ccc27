/** SQL types, their values, and their text and binary formats. */
package io.lockstep.sql.type;
