/** The external sort that gives a view the rows of a build in index order. */
package io.lockstep.projector.sort;
