# Savepoints were charged for the names of all settings

## How it showed

An independent model tester of the memory limits found that 7,000 savepoints that each changed a setting got `53200` in a session with 100
settings. Counting that memory had introduced this.

## Cause

Each assignment could replace a name by a copy, so every savepoint was charged for every name.

## Fix

An assignment keeps the first instance of the name, and only new names are charged.

## Test

`SessionEdgeCaseIT.savepointsShareTheNamesOfSettings`.
