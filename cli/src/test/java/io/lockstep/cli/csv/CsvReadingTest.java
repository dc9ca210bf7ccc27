package io.lockstep.cli.csv;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lockstep.sql.catalog.Table;
import io.lockstep.sql.catalog.TableColumn;
import io.lockstep.sql.type.SqlType;
import io.lockstep.sql.type.TextFormat;
import io.lockstep.sql.type.TypeNames;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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

    @ParameterizedTest
    @ValueSource(
            strings = {
                "1,a,,1/31/2024\n" + HEADER,
                "1,a,\"12,50\",\n" + HEADER + "2,b,1.5,",
                "1,a,,31/01/2024\n" + HEADER + "2,b,,1/31/2024",
                "1,NULL,,\n" + HEADER,
                "1,a,,1/31/24\n" + HEADER,
                "1\n2\nid\n"
            })
    void refusesRegionalOrAmbiguousDataAboveTheHeader(String content) {
        assertThatThrownBy(() -> readRows(content)).hasMessageContaining("line 1 is a valid row above the header");
    }

    @Test
    void refusesThreeDecimalsThatMayBeThousands() throws IOException {
        SqlType price = SqlType.numeric(10, 2);
        assertThatThrownBy(() -> readValues(price, "", "1.299", "999")).hasMessageContaining("--decimal-mark");
        assertThatThrownBy(() -> readValues(price, "52.5200", "1.299")).hasMessageContaining("--decimal-mark");
        assertThatThrownBy(() -> readValues(price, "52,5200", "1,299")).hasMessageContaining("--decimal-mark");
        assertThatThrownBy(() -> readValues(SqlType.NUMERIC, "", "25.000")).hasMessageContaining("--decimal-mark");
        assertThat(readValues(price, "52,5200", "1.299")).containsExactly("1299.00");
        assertThat(readValues(price, "", "1.299", "0.500")).containsExactly("1.30", "0.50");
        assertThat(readValues(SqlType.numeric(10, 3), "", "1.299")).containsExactly("1.299");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            timestamp | 31.01.2024-10:30 | 2024-01-31 10:30:00
            timestamp | 20240131-10:30:00 | 2024-01-31 10:30:00
            timestamp | 20240131-1030 | 2024-01-31 10:30:00
            timestamp | Wed, 31 Jan 2024 - 18:30 | 2024-01-31 18:30:00
            timestamp | 2024-01-31 10:30:00,25 | 2024-01-31 10:30:00.25
            timestamp | 31 Jan-24 | 2024-01-31 00:00:00
            timestamptz | Jan 31 2024 1030-05 | 2024-01-31 15:30:00+00
            timestamptz | 2024-01-31T10:00:00-05:00 | 2024-01-31 15:00:00+00
            timestamptz | 2024/01/31 10:00:00 AM GMT+1 | 2024-01-31 09:00:00+00
            timestamptz | 2024-01-31 10:00:00 UTC-05:00 | 2024-01-31 15:00:00+00
            timestamptz | 2024-01-31 10:00:00 Etc/GMT+1 | 2024-01-31 11:00:00+00
            interval | 0:01:02,345 | 00:01:02.345
            interval | 1,5 hours | 01:30:00
            interval | 1.500 days | 1500 days
            date[] | {01/02/2024,NULL,03.04.2024} | {2024-02-01,NULL,2024-04-03}
            """)
    void readsTimesAsTheirAuthorsMeanThem(String typeName, String text, String expected) throws IOException {
        SqlType type = TypeNames.resolve(typeName.replace("[]", ""), List.of());
        assertThat(readValues(typeName.endsWith("[]") ? type.arrayType() : type, "52,52", text))
                .containsExactly(expected);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "2024-01-31-05:00",
                "2024-01-31 -0500",
                "31 Jan 2024 -05:00",
                "31.01.2024-10",
                "2024-01-31 10:00 CET+1"
            })
    void refusesAnAmbiguousOffset(String text) {
        assertThatThrownBy(() -> readValues(SqlType.TIMESTAMPTZ, "", text))
                .hasMessageContainingAll("ambiguous", "offset");
    }

    @Test
    void quotedBlankRowIsDataWhereItIsValid() throws IOException {
        Table table = Table.of(
                1,
                "items",
                List.of(TableColumn.of("id", SqlType.TEXT, true), TableColumn.of("name", SqlType.TEXT, false)),
                List.of(0));
        CsvFile file = writeFile("id,name\n1,a\n\"  \",\" \"\n , \n,\n\"\",\"\"\n");
        assertThat(readRows(table, file, null))
                .map(Arrays::asList)
                .containsExactly(List.of("1", "a"), List.of("  ", " "), List.of("", ""));
        assertThat(readRows(file)).containsExactly("[1, a, null, null]");
    }

    @Test
    void nullInAJsonColumnMustBeDeclared() {
        assertThatThrownBy(() -> readValues(SqlType.JSON, "", "null")).hasMessageContaining("--null 'null'");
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
        return readRows(TABLE, file, null).stream().map(Arrays::toString).toList();
    }

    /** Returns the text of each of {@code values}, read from a file that has {@code latitude} beside them. */
    private List<String> readValues(SqlType type, String latitude, String... values) throws IOException {
        Table table = Table.of(
                1,
                "items",
                List.of(
                        TableColumn.of("id", SqlType.BIGINT, true),
                        TableColumn.of("latitude", SqlType.DOUBLE, false),
                        TableColumn.of("value", type, false)),
                List.of(0));
        CsvFile file = writeFile(IntStream.range(0, values.length)
                .mapToObj(index -> index + "\t" + latitude + "\t" + values[index])
                .collect(Collectors.joining("\n", "id\tlatitude\tvalue\n", "")));
        return readRows(table, file, RegionalFormat.DateOrder.DMY).stream()
                .map(row -> TextFormat.format(row[2], type, ZoneOffset.UTC))
                .toList();
    }

    private static List<Object[]> readRows(Table table, CsvFile file, RegionalFormat.@Nullable DateOrder dateOrder)
            throws IOException {
        ColumnMapping mapping = ColumnMapping.match(table, file.header(), false);
        file = file.withMapping(mapping);
        RowConverter converter = new RowConverter(
                file, mapping, new RegionalFormat(null, dateOrder, file.format().getDelimiterString()), ZoneOffset.UTC);
        new FileValidator(file, mapping, converter).validate(() -> {});
        try (Stream<CsvFile.Row> rows = file.readDataRows()) {
            return rows.map(converter::convert).toList();
        }
    }
}
