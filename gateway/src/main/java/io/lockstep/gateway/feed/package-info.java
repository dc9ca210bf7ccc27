/** {@code COPY (SUBSCRIBE relation) TO STDOUT}: the output of a dataflow that belongs to one session. */
package io.lockstep.gateway.feed;
