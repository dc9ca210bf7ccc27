/** How a client spreads reads over view replicas. The benchmark shares it; it is not part of the driver's API. */
package io.lockstep.jdbc.balancing;
