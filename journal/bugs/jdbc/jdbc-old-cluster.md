# The driver kept writing to a replaced cluster

## How it showed

An independent model tester of the clients found that after a restore into a new cluster and a switch of the URL's address, a new connection
put 199 of 200 acknowledged rows into the old cluster, which still ran.

## Cause

Discovered addresses are shared by all connections with the same hosts, and no socket's cluster id was compared with another's.

## Fix

A topology belongs to the cluster of its first socket, and refuses sockets of any other. When a host of the URL shows another cluster, new
connections get a new topology and token, and older ones close before their next transaction.

## Cost

A connection no longer fails over into another cluster at the same address; it closes.

## Test

`DriverSessionIT.connectionsFollowTheirUrlToAnotherCluster`.
