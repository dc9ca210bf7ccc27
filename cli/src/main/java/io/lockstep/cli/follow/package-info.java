/** {@code lockstep follow}: mirrors a PostgreSQL database through logical replication, compares the two, and cuts over. */
package io.lockstep.cli.follow;
