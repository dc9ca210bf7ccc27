# Regional rows above the header

An independent model tester of backup, restore and import found that rows which a sort had moved above the header were skipped as titles if they had `1/31/2024` or `12,50`. The conventions are inferred from the rows below
the header, so those values were ambiguous, and any error made a row a title.

Inferring from the rows above too would let a title decide how data is read, and would miss `01/02/2024`. Instead an ambiguous value (`AmbiguousValueException`) now counts as a value, and checks do not apply. A file of one
column that is not text had the same loss, and is refused too.

Test: `CsvReadingTest.refusesRegionalOrAmbiguousDataAboveTheHeader`.
