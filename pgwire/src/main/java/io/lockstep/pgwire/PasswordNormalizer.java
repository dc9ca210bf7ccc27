package io.lockstep.pgwire;

import com.ongres.stringprep.Tables;
import java.text.Normalizer;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;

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

    /** Returns a password that SASLprep refuses unchanged. */
    static String normalize(String password) {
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
