# The commands changed `$$` in a password

## How it showed

An independent model tester of the libraries found that `lockstep backup --url 'postgresql://u:pa$$word@...'` failed to log in.

## Cause

picocli interpolates variables in arguments.

## Fix

Interpolation is off, and the default of `--url` is read from the environment directly.

## Test

`SessionEdgeCaseIT.commandsKeepDollarSignsInAPassword`.
