package io.lockstep.testing.differential;

/** The width of the values in the text columns outside a random table's primary key. */
enum TextWidth {
    NARROW,
    /** Values with common prefixes, around the sizes at which keys are digested, rows overflow and pages end. */
    MIXED;

    String drawValue(Choices choices) {
        String suffix = ValueType.TEXT.drawLiteral(choices);
        if (this == NARROW || choices.drawBoolean(0.3)) {
            return suffix;
        }
        int prefixLength = choices.drawBoolean(0.9)
                ? choices.drawOneOf(1_020, 1_052, 8_180, 8_188, 16_370)
                : choices.drawOneOf(65_530, 131_068, 131_068, 270_000, 1_100_000);
        return "repeat('a', %d) || %s".formatted(prefixLength, suffix);
    }
}
