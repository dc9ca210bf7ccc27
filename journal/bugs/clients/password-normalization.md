# A few Unicode passwords never logged in through libpq

## How it showed

An independent model tester of the libraries found that passwords with U+200B, U+0340, U+1D43 or U+32FF were accepted and never worked, and
one of only U+00AD gave `XX000`.

## Cause

The SCRAM library's SASLprep drops U+200B, which libpq maps to a space, and checks prohibited characters after the normalization instead of
before it.

## Fix

`PasswordNormalizer` applies libpq's order to the library's tables.

That locked out pgjdbc, which uses the library, and so the `lockstep` command. From feature version 2, a verifier has a second pair of keys
with the same salt if the two normal forms differ, and a login may prove either.

## Cost

Such a verifier is not in PostgreSQL's format. One that a client computes, as psql's `\password` does, and one that already exists, fits only
one of the drivers.

## Test

`SessionEdgeCaseIT.unicodePasswordLogsInThroughLibpq`, `unicodePasswordLogsInThroughPgjdbc` and `commandLogsInWithAZeroWidthSpaceInItsPassword`.
