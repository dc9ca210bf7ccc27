# A few Unicode passwords never logged in through libpq

## How it showed

An independent model tester of the libraries found that passwords with U+200B, U+0340, U+1D43 or U+32FF were accepted and never worked, and
one of only U+00AD gave `XX000`.

## Cause

The SCRAM library's SASLprep drops U+200B, which libpq maps to a space, and checks prohibited characters after the normalization instead of
before it.

## Fix

`PasswordNormalizer` applies libpq's order to the library's tables.

## Cost

pgjdbc uses that library, and a verifier fits only one of the two results. Newly set passwords with these characters therefore work through
libpq and not through pgjdbc. Existing verifiers are unchanged.

## Test

`SessionEdgeCaseIT.unicodePasswordLogsInThroughLibpq`.
