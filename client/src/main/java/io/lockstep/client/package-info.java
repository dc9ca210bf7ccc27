/** What the command-line clients share: URLs and connections. It depends on no server code. */
package io.lockstep.client;
