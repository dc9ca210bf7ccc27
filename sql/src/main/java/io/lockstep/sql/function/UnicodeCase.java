package io.lockstep.sql.function;

import com.google.common.base.CharMatcher;
import com.google.common.base.Suppliers;
import io.lockstep.sql.type.TextBuilder;
import java.util.BitSet;
import java.util.function.IntBinaryOperator;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Letter case as in PostgreSQL's collation {@code pg_c_utf8}: Unicode's simple mapping, of one code point to one. */
final class UnicodeCase {
    /** No later code point has a case. */
    private static final int MAX_CASED_CODE_POINT = 0x1ffff;

    private static final Supplier<BitSet> CASED_CODE_POINTS =
            Suppliers.memoize(() -> IntStream.rangeClosed(0, MAX_CASED_CODE_POINT)
                    .filter(codePoint -> Character.toLowerCase(codePoint) != Character.toUpperCase(codePoint))
                    .collect(BitSet::new, BitSet::set, BitSet::or));

    private static final Supplier<BitSet> NON_WORD_CODE_POINTS =
            Suppliers.memoize(() -> IntStream.rangeClosed(1, Character.MAX_CODE_POINT)
                    .filter(codePoint ->
                            !Character.isLetter(codePoint) && codePoint != '_' && (codePoint < '0' || codePoint > '9'))
                    .collect(BitSet::new, BitSet::set, BitSet::or));

    private UnicodeCase() {}

    /** The result must not be modified. */
    static BitSet getNonWordCodePoints() {
        return NON_WORD_CODE_POINTS.get();
    }

    static void define(FunctionDefinitions functions) {
        functions.addUnary("lower(text): text", UnicodeCase::convertToLowerCase);
        functions.addUnary(
                "upper(text): text",
                (String text) -> mapCodePoints(text, (_, codePoint) -> Character.toUpperCase(codePoint)));
        functions.addUnary(
                "initcap(text): text",
                (String text) -> mapCodePoints(
                        text,
                        (previous, codePoint) ->
                                (Character.isAlphabetic(previous) || (previous >= '0' && previous <= '9'))
                                        ? Character.toLowerCase(codePoint)
                                        : Character.toUpperCase(codePoint)));
        PatternFunctions.defineMatchOperator(
                functions,
                "~~*",
                (text, pattern) -> PatternFunctions.matchesLike(convertToLowerCase(text), convertToLowerCase(pattern)));
    }

    /** Adds the other cases of the code points from {@code first} to {@code last} to {@code output}, unless they are in that range. */
    static void addOtherCases(int first, int last, BitSet output) {
        BitSet cased = CASED_CODE_POINTS.get();
        for (int codePoint = cased.nextSetBit(first);
                codePoint >= 0 && codePoint <= last;
                codePoint = cased.nextSetBit(codePoint + 1)) {
            for (int other : new int[] {Character.toLowerCase(codePoint), Character.toUpperCase(codePoint)}) {
                if (other < first || other > last) {
                    output.set(other);
                }
            }
        }
    }

    private static String convertToLowerCase(String text) {
        return CharMatcher.ascii().matchesAllOf(text)
                ? TextFunctions.convertToLowerCase(text)
                : mapCodePoints(text, (_, codePoint) -> Character.toLowerCase(codePoint));
    }

    /** {@code mapper} gets the previous code point, or a space, and the current one. */
    private static String mapCodePoints(String text, IntBinaryOperator mapper) {
        TextBuilder output = new TextBuilder();
        int previous = ' ';
        for (int index = 0; index < text.length(); index += Character.charCount(previous)) {
            int codePoint = text.codePointAt(index);
            output.appendCodePoint(mapper.applyAsInt(previous, codePoint));
            previous = codePoint;
        }
        return output.build();
    }
}
