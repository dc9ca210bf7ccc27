# The commands changed `$$` in a password

## How it showed

An independent model tester of the libraries found that `lockstep backup --url 'postgresql://u:pa$$word@...'` failed to log in.

## Cause

The launcher moves `--url` into `LOCKSTEP_URL`, which was the option's default value, and picocli interpolates variables in default values.

## Fix

The default of `--url` is read from the environment directly. Two attempts rested on the wrong belief that picocli interpolates arguments
too. Turning interpolation off put its placeholders into every help text, and escaping the arguments doubled each `$` in a path.

## Test

`SessionEdgeCaseIT.commandsKeepDollarSignsInAPassword`.
