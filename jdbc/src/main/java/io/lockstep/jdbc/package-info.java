/**
 * A thin layer over pgjdbc. Any node answers any statement, so routing affects only speed; the token that the driver
 * carries between nodes and connections is what keeps sessions consistent.
 */
package io.lockstep.jdbc;
