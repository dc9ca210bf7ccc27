/** What a replica keeps on disk: an infrequent checkpoint of its blocks, and a log of the input frames since then. */
package io.lockstep.view.durability;
