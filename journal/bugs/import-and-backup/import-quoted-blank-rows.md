# Rows of quoted blanks in an import

An independent model tester of the operator's tools found that import skipped `"",""` and `"  "," "` as empty rows, although they are valid rows of a text table. `CsvFile` ignored the quotes.

Keeping every such row would refuse the empty rows of programs that quote all fields. So it is data only where blank text is a valid row. The parser does not report quotes, so a file with such a row is parsed once more per pass to find them.

Test: `CsvReadingTest.quotedBlankRowIsDataWhereItIsValid`.
