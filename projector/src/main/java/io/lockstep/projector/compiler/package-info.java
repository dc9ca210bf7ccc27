/** Compiles the layout of an index to stages of operators, with an exchange wherever rows change partition. */
package io.lockstep.projector.compiler;
