/** The binary format of messages and stored records. See docs/formats.md. */
package io.lockstep.runtime.codec;
