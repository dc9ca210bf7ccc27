package io.lockstep.runtime;

import java.util.OptionalInt;

/** The versions from {@code min} through {@code max} that a release supports. */
public record VersionRange(int min, int max) {
    public boolean contains(int version) {
        return min <= version && version <= max;
    }

    /** Returns the highest version that {@code other} contains too. */
    public OptionalInt findHighestCommon(VersionRange other) {
        int version = Math.min(max, other.max);
        return contains(version) && other.contains(version) ? OptionalInt.of(version) : OptionalInt.empty();
    }

    @Override
    public String toString() {
        return min == max ? Integer.toString(min) : min + " to " + max;
    }
}
