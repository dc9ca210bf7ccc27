/** The schema and the users as immutable versions, and the changes between them. */
package io.lockstep.sql.catalog;
