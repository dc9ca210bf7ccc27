package io.lockstep.testing.differential;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Seeded random choices. */
final class Choices {
    private final SplittableRandom random;

    Choices(long seed) {
        random = new SplittableRandom(seed);
    }

    int drawInt(int minimum, int maximum) {
        return random.nextInt(minimum, maximum + 1);
    }

    long drawSeed() {
        return random.nextLong();
    }

    boolean drawBoolean(double probability) {
        return random.nextDouble() < probability;
    }

    <T> T drawElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }

    @SafeVarargs
    final <T> T drawOneOf(T... elements) {
        return elements[random.nextInt(elements.length)];
    }

    /** Returns 1 to {@code maxSize} different elements in random order. */
    <T> List<T> drawSubset(List<T> elements, int maxSize) {
        return shuffle(elements).subList(0, drawInt(1, Math.min(maxSize, elements.size())));
    }

    <T> List<T> shuffle(List<T> elements) {
        List<T> shuffled = new ArrayList<>(elements);
        Collections.shuffle(shuffled, random);
        return shuffled;
    }

    <T> List<T> drawList(int minSize, int maxSize, Supplier<T> element) {
        return Stream.generate(element).limit(drawInt(minSize, maxSize)).toList();
    }

    String drawSortOrder() {
        return drawOneOf("", "", " DESC", " NULLS FIRST", " DESC NULLS LAST");
    }
}
