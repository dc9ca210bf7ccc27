/** What runs on every node: the relay tree that carries cuts and metadata down, and status up. */
package io.lockstep.controller.feed;
