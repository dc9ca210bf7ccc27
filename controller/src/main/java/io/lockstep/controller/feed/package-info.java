/** The relay tree between the controller and the nodes, which carries cuts and metadata down, and status up. */
package io.lockstep.controller.feed;
