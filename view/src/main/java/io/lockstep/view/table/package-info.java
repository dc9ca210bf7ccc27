/**
 * Multi-version tables in blocks that one thread edits in place, and that readers copy without a lock. Each block carries
 * the recent versions of its own rows, so only its newest copy matters, in memory or on disk.
 */
package io.lockstep.view.table;
