/** Resolves the names and types of parsed statements against a catalog, and plans them. */
package io.lockstep.sql.analyzer;
