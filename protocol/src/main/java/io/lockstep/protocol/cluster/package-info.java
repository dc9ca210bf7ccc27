/** What every role knows about the cluster: cuts, metadata, status reporting and requests to the controller. */
package io.lockstep.protocol.cluster;
