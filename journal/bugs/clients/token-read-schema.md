# A read with a token used an older schema

## How it showed

An independent model tester of the clients found that on a node that had been cut off, a prepared read with a token or with `'latest'` came
from the view that had the name before a swap.

## Cause

The read waited for the token's cut, but kept the plan from before the wait. System catalogs ignored the token.

## Fix

A session remembers the newest cut that it has from another node. Before the first page, a read waits until its own node has that cut, and
starts again if the catalog has changed. Cuts that the session's own forwarded reads return are exempt: they reveal no schema, and waiting
for them could stop reads while the controller is down.

## Cost

Two more volatile reads per page. A node that cannot get a token's cut now refuses the read with `55P03`, even if it can reach a replica
that has the cut.

## Test

`RenamedViewSimulationTest`.
