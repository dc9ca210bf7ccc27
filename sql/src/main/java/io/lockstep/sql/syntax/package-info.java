/** Statements as written, before names and types are resolved. */
package io.lockstep.sql.syntax;
