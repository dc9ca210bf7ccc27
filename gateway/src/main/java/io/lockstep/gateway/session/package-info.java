/** The state of a session: its token, transaction, settings, locks and waits. */
package io.lockstep.gateway.session;
