/** {@code pg_catalog} and {@code information_schema}: relations and functions computed from a catalog. */
package io.lockstep.sql.system;
