# An empty match split a character

## How it showed

An independent model tester of SQL found that `regexp_replace(body, '\s*', ' ', 'g')` stored each emoji as two question marks.

## Cause

After an empty match, RE2/J's `find` advances by one UTF-16 unit.

## Fix

`RegexFunctions.findNextMatch` advances by a code point, under feature version 2.

## Test

`ExpressionSemanticsIT`, with fixed and random patterns.
