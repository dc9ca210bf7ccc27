/** Catalog, placement and the chain of cuts. */
package io.lockstep.controller;
