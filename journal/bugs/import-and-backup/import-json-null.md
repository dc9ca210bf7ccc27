# JSON null in an import

An independent model tester of the operator's tools found that import stored `null` as SQL `NULL` in a `json` column. `RowConverter.meansNull` knew that `jsonb` can hold that text, but not `json`. Both now need `--null`.

Test: `CsvReadingTest.nullInAJsonColumnMustBeDeclared`.
