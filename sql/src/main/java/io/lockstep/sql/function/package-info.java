/** The built-in functions, operators and casts, and their overload resolution. */
package io.lockstep.sql.function;
