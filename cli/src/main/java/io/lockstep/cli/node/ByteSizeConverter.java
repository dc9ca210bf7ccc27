package io.lockstep.cli.node;

import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Parses a size such as {@code 512m}, {@code 4G} or {@code 1.5GiB}. Units are powers of 1024. */
public final class ByteSizeConverter implements ITypeConverter<Long> {
    private static final Pattern SIZE = Pattern.compile("(\\d+(?:\\.\\d+)?) ?(?:([kmgt])i?)?b?");

    @Override
    public Long convert(String text) {
        Matcher size = SIZE.matcher(text.strip().toLowerCase(Locale.ROOT));
        if (!size.matches()) {
            throw new TypeConversionException("'" + text + "' is not a size such as 512m or 4g");
        }
        int exponent = size.group(2) == null ? 0 : 10 * ("kmgt".indexOf(size.group(2)) + 1);
        return (long) Math.scalb(Double.parseDouble(size.group(1)), exponent);
    }
}
