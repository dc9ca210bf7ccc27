/** Splits a view query into a spine and lookups. Every role derives the same layout from a definition. */
package io.lockstep.protocol.layout;
