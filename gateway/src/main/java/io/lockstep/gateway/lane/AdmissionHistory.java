package io.lockstep.gateway.lane;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Counts admitted units by the cut that was the latest at the time, to tell how many of them a view has applied. */
final class AdmissionHistory {
    private static final int MAX_SAMPLE_COUNT = 512;

    private final TreeMap<Long, Long> totalUnitsByCut = new TreeMap<>();
    private long totalUnits;

    long totalUnits() {
        return totalUnits;
    }

    void addUnits(long units) {
        totalUnits += units;
    }

    void recordSample(long latestCut) {
        if (totalUnitsByCut.size() == MAX_SAMPLE_COUNT) {
            List<Long> cuts = List.copyOf(totalUnitsByCut.keySet());
            for (int i = 1; i < MAX_SAMPLE_COUNT / 2; i += 2) {
                totalUnitsByCut.remove(cuts.get(i));
            }
        }
        totalUnitsByCut.put(latestCut, totalUnits);
    }

    /** Interpolates between the samples around {@code cut}. */
    double estimateUnitsUpTo(long cut) {
        Map.Entry<Long, Long> before = totalUnitsByCut.floorEntry(cut);
        Map.Entry<Long, Long> after = totalUnitsByCut.higherEntry(cut);
        if (before == null || after == null) {
            return before == null ? 0 : before.getValue();
        }
        double fraction = (double) (cut - before.getKey()) / (after.getKey() - before.getKey());
        return before.getValue() + fraction * (after.getValue() - before.getValue());
    }
}
