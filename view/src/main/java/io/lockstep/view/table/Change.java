package io.lockstep.view.table;

/**
 * One change of the input stream, addressed to an entry.
 *
 * @param keyLength the length of the index key or join key at the start of {@code entryKey}
 * @param value the row of a lookup; empty for a sorted table, whose row is part of {@code entryKey}
 */
record Change(long cut, byte[] entryKey, int keyLength, byte[] value, long weight) {}
