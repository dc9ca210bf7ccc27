# The JDBC driver showed the positions of the wrong socket

## How it showed

An independent model tester of the clients found that `SHOW lockstep.commit_position` was wrong after 33 of 50 routed writes. `read_cut` and
`read_positions` had the same fault after routed view reads.

## Cause

`SHOW` ran on the default node, whose server session had not run the statement.

## Fix

The driver sends such a `SHOW` to the socket that last reported a commit, or that has the highest read cut. If that socket has broken, an
older position shows.

## Cost

One round trip for each new socket, and one per socket for a `SHOW` of a read position.

## Test

`DriverSessionIT.shownPositionsFollowRoutedStatements`.
