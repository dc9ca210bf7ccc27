# A search for further unmetered calls

## Method

Three inputs had [blocked event loops](../../design/stuck-loops.md), and `CostlyCallsTest` draws mostly long arguments. A scratch program called every
overload of both feature versions, and every cast, with short but extreme ones: 520,000 calls with exponents and scales at the limits of
`numeric`, the ends of the date ranges, malformed patterns and the deepest JSON. It reported calls that took over 25 ms within a loop's budget.

## Finds

| Call | Cause | Fix |
| --- | --- | --- |
| `~*` with a backslash before U+1C80, under feature version 1 | RE2's [endless case folding](regex-case-folding-loop.md), through a third spelling | It is shielded too |
| A pattern of 300 times `[[:` or `[[.`: 0.3 s, and cubic | The tokenizer searched for the end of each unclosed bracket | The second one is refused with RE2's own error |
| `power(1e-2000, 0.5)` under feature version 1: 170 ms | The charge ignored the magnitude of the base | It includes it |
| `generate_series` of timestamps: 0.3 s | It had no charge | It charges each element |
| `@>` on 1,000 levels | A stack overflow | [No recursion](jsonb-beyond-its-limits.md) |

## Test

`CostlyCallsTest.callWithShortArgumentsStaysWithinTheBudgetOfALoop`.

## Statements

About 340 statements that nest or repeat one construct, up to 140 levels or 30,000 items, ran as a keyed read, a write, a check and a view on three
nodes of 1g. With a `statement_timeout` of 2 s, each ended within 3 s, and no other session waited 0.4 s.

With a longer timeout, a view over 150,000 rows of `VALUES` ended a node: see [large-definitions.md](../../design/large-definitions.md).
