# TLS by default beyond loopback

**Problem.** A node without a certificate offered TLS but accepted plaintext, and only logged a warning. Drivers that do not try
TLS, such as node-postgres, sent all data unencrypted. The commands had the opposite fault: they passed URL parameters to pgjdbc, which
ignores names that it does not know, and they read no `PGSSL*` variable. So they connected where psql refuses.

| Option | Result |
| --- | --- |
| Refuse to start without a certificate | Safest, but every existing cluster without one would stop at the upgrade |
| Require TLS with the self-signed certificate | Chosen. libpq and pgjdbc need no change, and other drivers get an error that names the cause |
| Keep the warning | A warning in a log protects nobody |

`--allow-plaintext-clients` remains for networks that encrypt by themselves, and for comparisons with releases whose load generator had no TLS.
The cost of encryption was not measured again for this decision.

**The load generator needed TLS first.** It has its own non-blocking client, so the new default would have locked it out of every
real cluster. Netty's `SslHandler` in an `EmbeddedChannel` supplies the handshake without replacing its selector loop. On loopback, where the
published capacity is measured, a node without a certificate declines TLS and the byte path is unchanged.

**The commands use an allow list.** Each libpq keyword is enforced, harmless or refused. Translating only the known ones would have
repeated the fault for the next security option that libpq gains.

**SQL sessions use BoringSSL**, through Netty's `tcnative`. Two runs of `pgbench` on one core of a busy machine gave these user CPU times.
The JDK's process had less warm-up, so its figures are upper bounds, but 0.3.0 had also needed 13 to 14 ms per connection.

| | JDK | BoringSSL |
| --- | --- | --- |
| Added to a 20-row page, us | 35, 27 | 9, 7 |
| Connecting with TLS and SCRAM, ms | 20, 14 | 5.0, 2.9 |

The libraries add 8 MB. The JDK still serves other platforms, the console, keys that BoringSSL does not support, and peer connections, which were not tried with it.
