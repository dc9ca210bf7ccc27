/** Row and key encodings, and the state store. */
package io.lockstep.storage;
