/** The readable indexes of views. */
package io.lockstep.view;
