/** Row changes in flat pages, for write sets, unwritten log entries and the undo images of scans. */
package io.lockstep.shard.change;
