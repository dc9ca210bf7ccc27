# A lease's clock includes suspension

## Problem

The [serving lease](serving-lease.md) was timed with `System.nanoTime`, which on Linux is `CLOCK_MONOTONIC` and stops while the machine is suspended.
After resuming, a node believed that its lease still ran, and answered from a view that had been replaced meanwhile. An independent model tester showed this
with a stopped process and a preloaded library that hid the pause from that clock.

| Option | Verdict |
| --- | --- |
| Also require the wall clock to be before the expiry | A step of the wall clock ends all leases or, backward, hides the suspension |
| Detect a resumption on a timer | A read that was queued during the suspension runs before the timer |
| `CLOCK_BOOTTIME` for the lease alone | Two clocks whose values are equal on every test machine, so that mixing them up would go unnoticed. Each later use of time for safety needs the same care |
| **`CLOCK_BOOTTIME` as the event loop's only clock** | To every role, a suspension is then a pause, which the simulator already injects |

Netty's timers stay on `CLOCK_MONOTONIC`. After a suspension they fire late by the loop's clock, as they may at any time.

## Cost

CPU time per call, over five rounds of 5 million calls on a busy virtual Xeon: 32 to 39 ns for `System.nanoTime`, and 42 to 50 ns for a critical downcall of
`clock_gettime` into a thread-local buffer, without allocation.

## Not covered

A hypervisor that pauses a guest and hides the time from all of its clocks.

## Test

`LoopClockTest` starts a JVM in a time namespace whose `CLOCK_BOOTTIME` is 1,000 days ahead.
