/** What gateways tell each other about their sessions and statements. */
package io.lockstep.protocol.activity;
