package io.lockstep.pgwire;

import com.ongres.scram.common.StringPreparation;
import com.ongres.stringprep.Tables;
import java.text.Normalizer;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/**
 * SASLprep (RFC 4013) as libpq applies it. The SCRAM library's version differs in two points: libpq maps U+200B to a space, and
 * looks for prohibited characters before it normalizes.
 */
final class PasswordNormalizer {
    private static final List<IntPredicate> PROHIBITED_CLASSES = List.of(
            Tables::prohibitionAsciiControl,
            Tables::prohibitionNonAsciiControl,
            Tables::prohibitionPrivateUse,
            Tables::prohibitionNonCharacterCodePoints,
            Tables::prohibitionSurrogateCodes,
            Tables::prohibitionInappropriatePlainText,
            Tables::prohibitionInappropriateCanonicalRepresentation,
            Tables::prohibitionChangeDisplayProperties,
            Tables::prohibitionTaggingCharacters,
            Tables::unassignedCodePoints);

    private PasswordNormalizer() {}

    /** Returns what libpq hashes for {@code password}, followed by what pgjdbc hashes if that differs. */
    static List<String> listNormalForms(String password) {
        return Stream.of(normalize(password), normalizeAsPgjdbc(password))
                .distinct()
                .toList();
    }

    private static String normalizeAsPgjdbc(String password) {
        // The library cannot handle a password of which nothing remains.
        if (password.codePoints().allMatch(Tables::mapToNothing)) {
            return password;
        }
        return new String(StringPreparation.POSTGRESQL_PREPARATION.normalize(password.toCharArray()));
    }

    /** Returns a password that SASLprep refuses unchanged. */
    private static String normalize(String password) {
        int[] codePoints = password.codePoints()
                .map(codePoint -> Tables.prohibitionNonAsciiSpace(codePoint) ? ' ' : codePoint)
                .filter(codePoint -> !Tables.mapToNothing(codePoint))
                .toArray();
        boolean isValid = codePoints.length > 0
                && PROHIBITED_CLASSES.stream()
                        .noneMatch(type -> Arrays.stream(codePoints).anyMatch(type))
                && hasValidDirection(codePoints);
        return isValid
                ? Normalizer.normalize(new String(codePoints, 0, codePoints.length), Normalizer.Form.NFKC)
                : password;
    }

    private static boolean hasValidDirection(int[] codePoints) {
        return Arrays.stream(codePoints).noneMatch(Tables::bidirectionalPropertyRorAL)
                || (Arrays.stream(codePoints).noneMatch(Tables::bidirectionalPropertyL)
                        && Tables.bidirectionalPropertyRorAL(codePoints[0])
                        && Tables.bidirectionalPropertyRorAL(codePoints[codePoints.length - 1]));
    }
}
