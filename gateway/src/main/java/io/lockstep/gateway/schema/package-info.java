/** The DDL of a transaction: its private catalog, its publication and its table locks. */
package io.lockstep.gateway.schema;
