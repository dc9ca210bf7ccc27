package io.lockstep.protocol.view.client;

import io.lockstep.protocol.view.ReadRequest;

/** A request together with its encoded {@code ReadShape}. */
record ViewQuery(long dataflowId, byte[] shape, ReadRequest request) {}
