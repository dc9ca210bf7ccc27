# The SQL parser

## Problem

Lockstep must parse PostgreSQL's dialect as drivers and psql send it, and must never misread a statement. We wanted a library
for that. No maintained Java binding of PostgreSQL's own parser turned up, and Calcite accepted at most 3 of our 11 basic
statements, which left two candidates.

## Probe

Each parsed the 28 distinct catalog queries that psql 15 sends for ten backslash commands, and 20 statements that test precedence
and tokens. Times are from one cold JVM on a busy machine.

| | JSqlParser 5.4 | ShardingSphere 5.5.3 (ANTLR grammar) |
| --- | --- | --- |
| psql's queries accepted | 24 (no `OPERATOR(...)`) | 27 |
| Other statements accepted | 17 | 19 |
| Accepted but misread | `a \|\| b + c`; `x ->> 'a' = 'b' AND y` as one JSON access | `1 + 2 * 3` as `(1 + 2) * 3`; `2 ^ 3 * 4`; `a LIKE b \|\| c` with `c` as an alias; `"a""b"` as two names |
| First statement | 143 ms | 514 ms |
| psql's queries, first time | 131 ms | 1,023 ms |

Neither can be trusted with tokens or expressions. An earlier comparison had only counted accepted statements, and missed that.

## Decision

The ANTLR grammar finds the clauses, join trees and set operations of queries and DML. Its tree is generic, so the converter
lists the rules that it handles and refuses any other by name. JSqlParser's classes have fields for many dialects, and
overlooking one would silently drop a clause.

Our own lexer, which statement splitting and plan caching need anyway, produces the tokens. Our own precedence parser reads
expressions, and a cursor over the same tokens reads DDL and session statements. Every parser must consume its whole range.

## What failed

The first version gave the grammar the top-level tokens of each expression, only to find where it ends. A test of the nesting
limit, 20,000 `NOT`s, then filled a 3 GB heap with lookahead state in 82 s. Seven non-reserved keywords, such as `row` and
`precision`, were also rejected as column names.

Now each clause's content is one placeholder token. That statement is refused at once, and all 360 non-reserved keywords were
tried as table and column names. This leaves the library a small job for its 1.5 MB and its slow start; a recursive-descent
parser for the clauses was not built or measured.

## Costs

For a keyed `SELECT` with `ORDER BY` and `LIMIT`, in three one-second windows on a heavily loaded machine:

| Step | Time |
| --- | --- |
| Split into statements | 1.1-2.5 us |
| Replace literals by parameters | 1.1 us |
| Parse | 35-171 us |
| Analyze and optimize | 16-104 us |

So simple-protocol statements are cached by shape, and pay only the first two steps. Loading the grammar and the function
registry took 1 to 2 s there, which would stall an event loop, so a node does it on another thread at startup.

## Checks

- 500,000 mutants of valid statements (`ParserFuzzTest` with `-Dlockstep.fuzz.iterations=500000`) raised only SQL errors.
- 6,000 random operator chains were compared with PostgreSQL 15 once; 698 were valid. The 20 differences were all
  `IS DISTINCT FROM` followed by another `IS`, which PostgreSQL rejects and we now do too.
