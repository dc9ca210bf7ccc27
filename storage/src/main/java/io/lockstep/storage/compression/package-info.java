/** Compresses batches of encoded keys and rows by column. See journal/design/columnar-compression.md. */
package io.lockstep.storage.compression;
