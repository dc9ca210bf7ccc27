package io.lockstep.runtime;

/**
 * A message that a sender addresses to several lanes of one node at a time. All of them travel on the link to one lane, in one
 * packet, and the receiving loop hands them over to the others.
 */
public interface SharedLinkMessage extends Message {
    /** Returns the same lane for all messages that must stay in order. */
    int getLinkLane();
}
