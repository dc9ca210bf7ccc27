package io.lockstep.protocol.stream;

/** The next frame that a consumer needs or that a producer will emit. */
public record StreamPosition(long cut, int part) implements Comparable<StreamPosition> {
    @Override
    public int compareTo(StreamPosition other) {
        return cut != other.cut ? Long.compare(cut, other.cut) : Integer.compare(part, other.part);
    }
}
