/** The client threads, sessions and connection pools that generate the load. */
package io.lockstep.bench.driver;
