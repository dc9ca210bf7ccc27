# RE2 read braces differently from PostgreSQL

**Found by** a model's comparison of 36,000 odd patterns with PostgreSQL.

**Symptom.** `'a' ~ '^a{01}$'` was false, and `(a|b){?` failed with `2201B`. Beside an octal escape, or within 11 levels of parentheses,
[groups divided a match](regex-groups.md) in RE2's way.

**Cause.** The translation passed braces on unchanged. RE2 reads a bound with a leading zero as text, and counts a literal brace as a quantifier
when it checks for two in a row. An octal escape was split into several tokens.

**Fix.** From feature version 2, the translation removes the zeros, escapes the brace and keeps an octal escape whole. The size check reads the
bounds without their zeros, or `{0001000}` would bypass it. Groups are divided in up to 100 levels. That limit bounds the recursion, and refusing
deeper patterns could block a stored view. For the same reason a malformed bound such as `a{1`, which PostgreSQL refuses, stays literal text.

**Cost.** An extraction with over 10 groups is charged more memory.

**Test.** Four rows of `sql-differences.csv`, and their variants in `expressions.txt`.
