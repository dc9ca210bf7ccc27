/**
 * Multi-version tables in copy-on-write blocks. Each entry carries its own recent versions, so only the newest copy of
 * a block matters, in memory or on disk. One thread writes; readers take no lock.
 */
package io.lockstep.view.table;
