/** PostgreSQL framing and conversation. */
package io.lockstep.pgwire;
