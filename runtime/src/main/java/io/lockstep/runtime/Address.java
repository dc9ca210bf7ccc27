package io.lockstep.runtime;

/**
 * Names an endpoint.
 *
 * @param lane selects the event loop of the endpoint; see {@link NodeRuntime#loop}
 * @param endpointId below 1024 for a well-known service, otherwise unique to one process start
 */
public record Address(int nodeId, int lane, long endpointId) {}
