# Idle HTTP connections block the health checks

**Found by** a review of `HttpService`, and reproduced on a real node.

**Symptom.** Beside 64 connections that sent nothing, `/health/live` was closed without an answer for 12 s. Beside 60 it answered.

**Cause.** The JDK's server closes every connection beyond its limit, and expires a silent one only after 10 to 20 s.

**Fix.** That server cannot replace its oldest silent connection, as [the peer port](unauthenticated-peer-sockets.md) does, and a higher limit
would only move the threshold. `HttpListener` now serves HTTP with Netty's codec on a thread of its own. At the limit it closes the oldest
connection that waits for its client, whether for a handshake, a request or the reading of a response. The console's status requests, which
can wait for the SQL port, may hold only half of the connections.

**Cost.** A connection serves one request, so with HTTPS each scrape and each poll of the console needs a handshake. Longer paths that
merely start with `/metrics` or a health path now get 404.

**Tests.** `SessionEdgeCaseIT.livenessIsReportedBesideIdleHttpConnections` and `HttpListenerTest`.
