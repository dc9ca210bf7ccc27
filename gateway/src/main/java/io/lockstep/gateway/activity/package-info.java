/** Records what sessions and statements do, for {@code pg_stat_activity} and {@code pg_stat_statements}. */
package io.lockstep.gateway.activity;
