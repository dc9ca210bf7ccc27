/** A pipelining client of the PostgreSQL protocol. */
package io.lockstep.bench.wire;
