package io.lockstep.cli.csv;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lockstep.sql.catalog.Table;
import io.lockstep.sql.catalog.TableColumn;
import io.lockstep.sql.type.SqlType;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CsvReadingTest {
    private static final String HEADER = "id,name,unit_price,sold\n";
    private static final Table TABLE = Table.of(
            1,
            "items",
            List.of(
                    TableColumn.of("id", SqlType.BIGINT, true),
                    TableColumn.of("name", SqlType.TEXT, false),
                    TableColumn.of("unit_price", SqlType.NUMERIC, false),
                    TableColumn.of("sold", SqlType.DATE, false)),
            List.of(0));

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(
            strings = {
                HEADER + "1,\"Zoë, J\",1234.5,2024-01-31\n",
                "\ufeffID;Name ;Unit Price;SOLD;\r\n\r\n1;Zoë, J;1.234,5;31.01.2024;\r\n;;;;",
                "Sales report\n\nsold\tunit_price\tname\tid\r1/31/2024\t1,234.5\tZoë, J\t1.0",
                "sep=,\nid, name, unit_price, sold\n1, \"Zoë, J\", 1.2345E3, 2024/01/31"
            })
    void readsEqualRowsFromSpreadsheetVariants(String content) throws IOException {
        assertThat(readRows(content)).containsExactly("[1, Zoë, J, 1234.5, 8796]");
    }

    @Test
    void distinguishesNullFromEmptyText() throws IOException {
        assertThat(readRows(HEADER + "1,,,\n2,\"\",\"\",\"\""))
                .containsExactly("[1, null, null, null]", "[2, , null, null]");
    }

    @Test
    void skipsUnknownColumnUnlessItMayBeMisspelled() throws IOException {
        assertThat(readRows("remarks," + HEADER + "x,1,a,,")).containsExactly("[1, a, null, null]");
        assertThatThrownBy(() -> readRows("id,nmae\n1,a")).hasMessageContainingAll("nmae", "--ignore-extra-columns");
    }

    @Test
    void refusesDataAboveTheHeader() throws IOException {
        assertThatThrownBy(() -> readRows("1,a,,\n" + HEADER + "2,b,,"))
                .hasMessageContaining("line 1 is a valid row above the header");
        assertThat(readRows("2024,,,\nSeller,Zoë,,\n" + HEADER + "2,b,,")).hasSize(1);
    }

    @Test
    void refusesAmbiguousValues() {
        assertThatThrownBy(() -> readRows(HEADER + "1,a,\"1,234\",\n2,b,,01/02/2024\n1E+15,c,,"))
                .hasMessageContainingAll("--decimal-mark", "--date-order", "rounded by a spreadsheet");
    }

    @ParameterizedTest
    @ValueSource(strings = {"25.000,a,12.50,", "\"25,000\",a,\"12,50\",", "1,a,\"12,5\",\n2,b,1.250,\n3,c,12.50,"})
    void refusesNumbersThatTheInferredDecimalMarkMayMisread(String rows) {
        assertThatThrownBy(() -> readRows(HEADER + rows)).hasMessageContainingAll("ambiguous", "--decimal-mark");
    }

    @ParameterizedTest
    @ValueSource(strings = {"NULL", "null", "\\N"})
    void nullMarkerInATextColumnMustBeDeclared(String marker) throws IOException {
        String content = HEADER + "1,@,@,\n2,\"@\",,".replace("@", marker);
        assertThatThrownBy(() -> readRows(content))
                .hasMessageContainingAll("line 2, column \"name\"", "--null '" + marker);
        assertThat(readRows(writeFile(content).withNullMarker(marker)))
                .containsExactly("[1, null, null, null]", "[2, " + marker + ", null, null]");
        assertThat(readRows(
                        writeFile(HEADER + "1," + marker + ",,\n2,,,\n3,\"\",,").withNullMarker("")))
                .containsExactly("[1, " + marker + ", null, null]", "[2, null, null, null]", "[3, , null, null]");
        assertThat(readRows(HEADER + "\"25,000\",a,12.50," + marker)).containsExactly("[25000, a, 12.50, null]");
    }

    @ParameterizedTest
    @ValueSource(strings = {"01/02/2024T10:00", "01 02 2024", "Thu 01/02/2024", "Thursday, 1 / 2 / 2024", "1. 2. 2024"})
    void appliesTheDateOrderToEveryNumericDate(String date) throws IOException {
        assertThat(readRows(HEADER + "1,a,,31/01/2024\n2,b,,\"" + date + "\""))
                .containsExactly("[1, a, null, 8796]", "[2, b, null, 8797]");
    }

    @Test
    void readsADateWithAMonthNameWithoutADateOrder() throws IOException {
        assertThat(readRows(HEADER + "1,a,,Feb 1 2024\n2,b,,Thu 01 Feb 2024 10:05:03"))
                .containsExactly("[1, a, null, 8797]", "[2, b, null, 8797]");
    }

    @Test
    void refusesADottedDateBesideMonthFirstDates() {
        assertThatThrownBy(() -> readRows(HEADER + "1,a,,1/31/2024\n2,b,,01.02.2024"))
                .hasMessageContainingAll("line 3", "--date-order");
    }

    @Test
    void rowOfNullMarkersIsNotAnEmptyRow() {
        assertThatThrownBy(() ->
                        readRows(writeFile(HEADER + ",,,\nNULL,NULL,NULL,NULL").withNullMarker("NULL")))
                .hasMessageContaining("line 3, column \"id\"")
                .hasMessageNotContaining("line 2");
    }

    @Test
    void reportsPhysicalLineAndColumn() {
        assertThatThrownBy(() -> readRows(HEADER + "1,\"two\nlines\",,\n2,b,n/a,\n1,c,,\n3,d\n4,e,,,extra"))
                .hasMessageContainingAll(
                        "line 4, column \"unit_price\"",
                        "line 5 repeats the key of line 2",
                        "line 6 has 2 fields",
                        "line 7: field 5");
    }

    private List<String> readRows(String content) throws IOException {
        return readRows(writeFile(content));
    }

    private CsvFile writeFile(String content) throws IOException {
        return requireNonNull(CsvFile.findHeader(
                Files.writeString(directory.resolve("items.csv"), content),
                UTF_8,
                name -> ColumnMapping.findColumn(TABLE, name) >= 0));
    }

    private static List<String> readRows(CsvFile file) throws IOException {
        ColumnMapping mapping = ColumnMapping.match(TABLE, file.header(), false);
        RowConverter converter = new RowConverter(file, mapping, new RegionalFormat(null, null, false), ZoneOffset.UTC);
        new FileValidator(file, mapping, converter).validate(() -> {});
        try (Stream<CsvFile.Row> rows = file.readDataRows()) {
            return rows.map(converter::convert).map(Arrays::toString).toList();
        }
    }
}
