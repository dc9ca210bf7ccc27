# An abandoned write overwrote later ones

## How it showed

An independent model tester of the clients found that a write that had timed out on a paused node committed when the node resumed, over
later acknowledged writes of the same JDBC connection.

## Cause

After `08007` the driver continued on another node, and nothing ordered the two.

## Fix

The driver closes the connection after an unknown outcome, as pgjdbc does. A closed socket proves nothing, since the request may already
wait at a shard's leader. Only `57P01` shows that no request is running. A fence at the commit would need a durable record of each
connection on every shard, and was not built.

## Cost

An application without a pool must reconnect after `08007`. The abandoned write can still commit after the writes of a new connection.

## Test

`RoutingDriverIT.noWriteFollowsAnAbandonedOneOnItsConnection`. The tester's script retries on the same connection, and now gets `08003`. A
copy of it checks that no write is acknowledged on that connection after the abandoned one.
