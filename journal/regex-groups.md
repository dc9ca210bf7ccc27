# Groups divided a match differently from PostgreSQL

## How it showed

An independent model tester of SQL found that `regexp_match('abc', '(a|ab)(c|bc)')` gave `{a,bc}`, not `{ab,c}`. A pattern such as
`^(Mr|Mrs)(.*)` has the same fault.

## Cause

RE2 finds the longest match, but divides it by the order of the alternatives. In PostgreSQL each part takes the longest text that it can.

## Fix

RE2 still finds the match. From feature version 2, `RegexGroups` then divides it: for each part, one forward and one backward pass of a small
automaton give the positions at which the part can end and the rest can begin. A pattern without alternatives and quantified groups keeps
RE2's division, which is the same.

Asking RE2 for each candidate position was rejected: it takes quadratic time for ordinary patterns, and a substring loses the context of `\y`.

## Cost and limits

Two more passes over the match for each group, which were not measured. A loop such as `(a|a.*b)*` takes quadratic time, and charges the work
meter. Patterns with over 10 levels of parentheses, or with tokens that the translation and RE2 read differently, keep RE2's division.

## Test

`ExpressionSemanticsIT.dividesMatchesAmongGroupsLikePostgres` compares 10,000 random extractions. With one more level of groups, 29 of 10,000
differed, all because one side refused the pattern as too complex, and the run took 205 s.
