/** The messages of the view role, and the interfaces for reading a view index. */
package io.lockstep.protocol.view;
