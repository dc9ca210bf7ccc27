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
