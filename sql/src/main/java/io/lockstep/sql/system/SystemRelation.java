package io.lockstep.sql.system;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import io.lockstep.sql.Identifiers;
import io.lockstep.sql.parser.SqlParser;
import io.lockstep.sql.plan.ResultColumn;
import io.lockstep.sql.type.SqlType;
import io.lockstep.sql.type.TextFormat;
import io.lockstep.sql.type.TypeKind;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;

/** The definition of a relation of {@code pg_catalog} or {@code information_schema}, from {@code relations.txt}. */
record SystemRelation(long oid, String qualifiedName, List<ResultColumn> columns, Object[] defaultRow) {
    private static final int FIRST_OID = 12_000;

    static final ImmutableMap<String, SystemRelation> BY_NAME = loadDefinitions();

    int getOrdinal(String columnName) {
        int ordinal = Lists.transform(columns, ResultColumn::name).indexOf(columnName);
        checkArgument(ordinal >= 0, "%s has no column %s", qualifiedName, columnName);
        return ordinal;
    }

    boolean isOid(String columnName) {
        return columns.get(getOrdinal(columnName)).type().is(TypeKind.OID);
    }

    static long getOid(String nameInPgCatalog) {
        return requireNonNull(BY_NAME.get("pg_catalog." + nameInPgCatalog), nameInPgCatalog)
                .oid();
    }

    private static ImmutableMap<String, SystemRelation> loadDefinitions() {
        String text;
        try {
            text = com.google.common.io.Resources.toString(SystemRelation.class.getResource("relations.txt"), UTF_8);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        List<SystemRelation> relations = new ArrayList<>();
        for (String paragraph : Splitter.onPattern("(\r?\n){2}").split(text)) {
            if (!paragraph.startsWith("#")) {
                relations.add(parseDefinition(
                        FIRST_OID + relations.size(),
                        Identifiers.splitWords(paragraph).asList()));
            }
        }
        return Maps.uniqueIndex(relations, SystemRelation::qualifiedName);
    }

    private static SystemRelation parseDefinition(int defaultOid, List<String> words) {
        List<String> header = Splitter.on('=').splitToList(words.getFirst());
        int oid = header.size() > 1 ? Integer.parseInt(header.getLast()) : defaultOid;
        List<ResultColumn> columns = new ArrayList<>();
        Object[] defaultRow = new Object[words.size() - 1];
        for (int i = 0; i < defaultRow.length; i++) {
            List<String> parts = Splitter.on(CharMatcher.anyOf(":=")).splitToList(words.get(i + 1));
            SqlType type = SqlParser.parseType(parts.get(1));
            columns.add(new ResultColumn(parts.getFirst(), type, oid, i + 1));
            defaultRow[i] = parts.size() > 2
                    ? TextFormat.parse(parts.get(2), type, ZoneOffset.UTC)
                    : type.is(TypeKind.BOOLEAN) ? (Object) false : null;
        }
        return new SystemRelation(oid, header.getFirst(), List.copyOf(columns), defaultRow);
    }
}
