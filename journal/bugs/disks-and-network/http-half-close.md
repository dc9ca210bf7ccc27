# An HTTP client that closed its output got no response

**Found by** an independent model tester of network faults.

**Symptom.** A health check that called `shutdown` on its socket after the request usually got an empty reply.

**Cause.** Netty, which the [fix for idle connections](idle-http-connections.md) introduced, closes a channel at the end of its input by default.

**Fix.** `HttpListener` allows half-closure, and closes at the end of the input only if no request has arrived.

**Test.** `HttpListenerTest.answersAClientThatHasClosedItsOutput`.
