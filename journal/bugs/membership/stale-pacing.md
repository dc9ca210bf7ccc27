# Writes stayed throttled without a controller

Found by an independent model tester of recorded histories. If a view lagged when the controller lost its majority, writes stayed at
10 per second and got `53000`, although the view had long reached the last cut.

## Cause

`WritePacer` follows the controller's last measurement of the backlog, which then never changed.

## Fix

It ignores the measurement while the node has no contact with the controller. Pacing ends about 6 s into the outage.

## Cost

The views must apply the unpaced writes when the controller returns, as they already had to if none lagged before the outage.

## Test

`ControllerOutageSimulationTest.pacingEndsWhenTheViewHasCaughtUp`.
