package io.lockstep.sql.function;

import io.lockstep.runtime.work.WorkMeter;

/** Text that charges the current {@link WorkMeter} for each character read, which makes a library's matcher interruptible. */
final class MeteredText implements CharSequence {
    private final WorkMeter meter = WorkMeter.getCurrent();
    private final String text;
    private final long unitsPerRead;

    MeteredText(String text, long unitsPerRead) {
        this.text = text;
        this.unitsPerRead = unitsPerRead;
    }

    @Override
    public int length() {
        return text.length();
    }

    @Override
    public char charAt(int index) {
        meter.addUnits(unitsPerRead);
        return text.charAt(index);
    }

    @Override
    public String subSequence(int startIndex, int endIndex) {
        meter.addUnits(endIndex - startIndex);
        return text.substring(startIndex, endIndex);
    }

    @Override
    public String toString() {
        return text;
    }
}
