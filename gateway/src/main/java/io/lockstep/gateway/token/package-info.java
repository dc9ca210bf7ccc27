/** The session token and its text format. */
package io.lockstep.gateway.token;
