/** {@code COPY (SUBSCRIBE relation) TO STDOUT}: the output of a dataflow without view replicas. */
package io.lockstep.gateway.feed;
