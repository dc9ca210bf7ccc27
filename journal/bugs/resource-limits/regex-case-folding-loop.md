# One escape stopped the event loops

## How it showed

An independent model tester of SQL found that `name ~* '\u1c80'` in a keyed read stopped all writes until the nodes were restarted.

## Cause

RE2/J follows a letter's case variants until it is back at the letter. A check of all code points showed that this never happens for U+1C80
to U+1C88. Literal characters were shielded from folding, but escapes were not.

## Fix

Feature version 2 never uses the library's folding. Version 1 shields these nine escapes, which changes no result that could have been
stored.

## Test

`RegularExpressionTest.caseInsensitiveEscapeOfEveryCasedLetterMatchesItself`, which timed out before.
