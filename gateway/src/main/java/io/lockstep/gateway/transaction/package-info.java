/** The state of a transaction and its commit protocol. It knows neither sessions nor the client protocol. */
package io.lockstep.gateway.transaction;
