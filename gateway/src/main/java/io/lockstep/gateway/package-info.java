/** Sessions, tokens and statement routing. */
package io.lockstep.gateway;
