/** The binary format of messages and stored records, derived from their Java declarations. */
package io.lockstep.runtime.codec;
