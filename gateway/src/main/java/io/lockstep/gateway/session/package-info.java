/** The state of a session: its token, transaction, settings and waits. */
package io.lockstep.gateway.session;
