# The driver gave a token without the write

## How it showed

An independent model tester of the clients found that with the Lockstep driver, 90 of 300 reads with the token of the manual's recipe missed
their write.

## Cause

`unwrap` returned the connection to one node, and the write had been routed to another.

## Fix

For pgjdbc's interfaces, `unwrap` returns a proxy whose token includes the driver's. Ending the routing at the first `unwrap` would have
missed the write before it.

## Test

`RoutingDriverIT.tokenOfTheUnwrappedConnectionCoversRoutedWrites`.
