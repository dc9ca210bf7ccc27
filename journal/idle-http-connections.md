# Idle HTTP connections block the health checks (open)

**Found by** a review of `HttpService`, and reproduced on a real node.

**Symptom.** Beside 64 connections that sent nothing, `/health/live` was closed without an answer for 12 s. Beside 60 it answered.

**Cause.** The JDK's server closes every connection beyond its limit, and expires a silent one only after 10 to 20 s.

**Not fixed.** That server cannot replace its oldest silent connection, as [the peer port](unauthenticated-peer-sockets.md) does. A higher limit
would only move the threshold, and let clients without a password take more heap. A fix needs another HTTP server.

**Test.** `SessionEdgeCaseIT.livenessIsReportedBesideIdleHttpConnections` is expected to fail.
