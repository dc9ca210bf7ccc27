/** The Nestmarket benchmark. */
package io.lockstep.bench;
