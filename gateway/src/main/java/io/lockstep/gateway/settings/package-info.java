/** Configuration parameters and the syntax of their values. */
package io.lockstep.gateway.settings;
