/** The read path: it scans the spine, joins the lookup rows and encodes the result, on the caller's thread. */
package io.lockstep.view.read;
