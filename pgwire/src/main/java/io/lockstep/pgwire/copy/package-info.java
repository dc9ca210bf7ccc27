/** The text, CSV and binary formats of COPY. */
package io.lockstep.pgwire.copy;
