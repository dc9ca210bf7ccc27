# Idle driver connections failed long after a restart

## How it showed

An independent model tester of the clients found that 30 s after a rolling restart, an auto-commit `INSERT` failed with `57P01`, and after a
kill with `08007`, although all nodes were up and the pool had validated the connection.

## Cause

`isValid` tests only the primary socket. The others were found broken by the application's statement, which used up its attempts or made its
outcome unknown.

## Fix

The driver tests a socket that was idle for 0.5 s before it uses it. Peeking at the socket would avoid the round trip, but pgjdbc's peek
does not report the end of the stream.

## Cost

One round trip after 0.5 s without a statement on that socket.

## Test

`DriverSessionIT.idleConnectionsSurviveARestartOfAllNodes`.

## Plain batches

An independent model tester of the clients noted that the batch of a plain statement skipped the validation, because the driver did not record it
and could not move it. After a restart it got `08007` although nothing had been sent. Such batches are now recorded, and a statement that still cannot
move is validated too, and gets `08006`. The same test covers the batch.
