package io.lockstep.sql;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableSet;
import java.nio.ByteBuffer;
import java.util.regex.Pattern;

/** PostgreSQL's rules for names. */
public final class Identifiers {
    /** The keywords that cannot be the name of a column or table without quotes. */
    public static final ImmutableSet<String> RESERVED_WORDS = splitWords("""
            all analyse analyze and any array as asc asymmetric authorization binary both case cast check collate
            collation column concurrently constraint create cross current_catalog current_date current_role
            current_schema current_time current_timestamp current_user default deferrable desc distinct do else end
            except false fetch for foreign freeze from full grant group having ilike in initially inner intersect into
            is isnull join lateral leading left like limit localtime localtimestamp natural not notnull null offset on
            only or order outer overlaps placing primary references returning right select session_user similar some
            symmetric table tablesample then to trailing true union unique user using variadic verbose when where
            window with
            """);

    public static final int MAX_BYTE_LENGTH = 63;

    /** The keywords that can name a column but not a function or type. PostgreSQL quotes them too. */
    private static final ImmutableSet<String> COLUMN_NAME_KEYWORDS = splitWords("""
            between bigint bit boolean char character coalesce dec decimal exists extract float greatest grouping inout
            int integer interval least national nchar none normalize nullif numeric out overlay position precision real
            row setof smallint substring time timestamp treat trim values varchar xmlattributes xmlconcat xmlelement
            xmlexists xmlforest xmlnamespaces xmlparse xmlpi xmlroot xmlserialize xmltable
            """);

    private static final Pattern PLAIN_NAME = Pattern.compile("[a-z_][a-z0-9_]*");

    private Identifiers() {}

    /** Returns {@code name} as it must be written in a statement. */
    public static String quote(String name) {
        return PLAIN_NAME.matcher(name).matches()
                        && !RESERVED_WORDS.contains(name)
                        && !COLUMN_NAME_KEYWORDS.contains(name)
                ? name
                : '"' + name.replace("\"", "\"\"") + '"';
    }

    /** Returns the longest prefix of {@code name} with at most {@code maxByteLength} bytes of UTF-8. */
    public static String truncate(String name, int maxByteLength) {
        if (name.length() * 3 <= maxByteLength) {
            return name;
        }
        java.nio.CharBuffer characters = java.nio.CharBuffer.wrap(name);
        UTF_8.newEncoder().encode(characters, ByteBuffer.allocate(maxByteLength), true);
        return name.substring(0, characters.position());
    }

    /** Returns the whitespace-separated words of {@code text}. */
    public static ImmutableSet<String> splitWords(String text) {
        return ImmutableSet.copyOf(
                Splitter.on(CharMatcher.whitespace()).omitEmptyStrings().split(text));
    }
}
