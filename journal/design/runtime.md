# The runtime: lanes, the record codec and peer authentication

## Lanes

The same roles must run on 1-core machines, on 32-core machines and in one simulated thread. Waking a thread costs about
30 µs of CPU on our virtual machines, so a thread per role would spend the write budget on hand-offs on small machines.

Each endpoint names a lane, and a node maps lanes to its event loops modulo their count. A peer connection belongs to one
sending loop and one receiving lane, and the acceptor moves the socket to that lane's loop, so a remote message crosses
no thread. Each loop iteration ends with one socket write per peer.

The first assignment put the shards on lane 0 and the view writer on lane 2. With two loops both ran on loop 0, and a
node with two cores loaded no faster than a node with one (108,000 against 106,000 orders/s). With the view writer on
lane 1 the shards took 193,000 to 270,000 orders/s; that build also had faster store look-ups, so not all of the gain is
this change.

## The record codec

| Option | Why not |
| --- | --- |
| Protocol Buffers or SBE | Plans, catalogs and messages are sealed hierarchies of records. Each would need a schema and two mapping functions |
| A general Java serializer | The stored format would be the library's, and would change with it |
| Hand-written encoders | One per message, each a chance for a mismatch |

`Codec` derives the format from the record types instead. None of the alternatives was measured. Bulk rows travel as
packed byte arrays, and `RecordFormat` took 1.0 to 1.1% of the CPU in three profiles at saturation, so generating code
for it was not worth trying. [Formats](formats.md) replaced this codec, and has the measurements.

## Peer authentication

Operators who must run a certificate authority often turn TLS off. Every node instead derives the same Ed25519
certificate from the cluster secret and trusts only that. The price is that one node cannot be revoked, and that changing
the secret needs a restart of all nodes. Loopback connections skip TLS, but still answer an HMAC challenge.
