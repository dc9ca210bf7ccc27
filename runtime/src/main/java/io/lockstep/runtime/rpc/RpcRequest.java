package io.lockstep.runtime.rpc;

import io.lockstep.runtime.Message;

/** A message whose receiver answers with an {@code R}. */
public interface RpcRequest<R extends Message> extends Message {}
