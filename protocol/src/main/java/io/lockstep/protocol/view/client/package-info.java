/** The clients of the view role: routing, hedging, shared results, pins and the audit's requests. */
package io.lockstep.protocol.view.client;
