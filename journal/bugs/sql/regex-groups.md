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
meter. Patterns with over 100 levels of parentheses, or with tokens that the translation and RE2 read differently, keep RE2's division.

## Test

`ExpressionSemanticsIT.dividesMatchesAmongGroupsLikePostgres` compares 10,000 random extractions. With one more level of groups, 29 of 10,000
differed, all because one side refused the pattern as too complex, and the run took 205 s.

## Regression: a bounded repetition inside a loop

An independent tester of queries found that `regexp_match('aa !!', '((a..|\w){0,2}\W)*')` failed with `XX000`, and that one such row blocked a
view. The backward pass over the remaining iterations of `{0,2}` stopped only at the state after the current iteration. It also followed the
edge for zero iterations, left the part, and returned through the enclosing loop, so it reported lengths that the remaining iterations cannot
match. The pass now stops at the entry of the part too.

Reading the code showed a second cause of internal errors: RE2 and the translation end a bracket expression such as `[!-[:alpha:])]`, which
PostgreSQL refuses, at different positions. Now RE2's division is kept if the tokens have unbalanced parentheses or another number of groups,
or if the automaton rejects the whole match. The last check costs one more forward pass, which was not measured.

`RegexGroupsTest` failed for both causes before the fix. `expressions.txt` compares the reported pattern and its variants with PostgreSQL.
