package io.lockstep.sql.type;

import java.util.ArrayList;
import java.util.List;

/**
 * Builds text of unknown length, and charges the {@link WorkMeter} as it grows. It joins its parts once, at the end, so
 * its peak memory is twice the result, where that of a {@link StringBuilder} is three times.
 */
public final class TextBuilder {
    private static final int PART_LENGTH = 8192;
    private static final int COPY_COUNT = 2;

    private final List<String> parts = new ArrayList<>();
    private final StringBuilder tail = new StringBuilder();
    private long partsLength;

    public TextBuilder append(String text) {
        if (text.length() < PART_LENGTH) {
            tail.append(text);
            return finishPartIfFull();
        }
        finishPart();
        addPart(text);
        return this;
    }

    public TextBuilder append(String text, int startIndex, int endIndex) {
        for (int index = startIndex; index < endIndex; index += PART_LENGTH) {
            tail.append(text, index, Math.min(endIndex, index + PART_LENGTH));
            finishPartIfFull();
        }
        return this;
    }

    public TextBuilder append(char character) {
        tail.append(character);
        return finishPartIfFull();
    }

    public TextBuilder appendCodePoint(int codePoint) {
        tail.appendCodePoint(codePoint);
        return finishPartIfFull();
    }

    public long length() {
        return partsLength + tail.length();
    }

    public String build() {
        if (parts.isEmpty()) {
            return tail.toString();
        }
        finishPart();
        return String.join("", parts);
    }

    private TextBuilder finishPartIfFull() {
        if (tail.length() >= PART_LENGTH) {
            finishPart();
        }
        return this;
    }

    private void finishPart() {
        addPart(tail.toString());
        tail.setLength(0);
    }

    private void addPart(String part) {
        ValueCosts.chargeValue(part, COPY_COUNT);
        parts.add(part);
        partsLength += part.length();
    }
}
