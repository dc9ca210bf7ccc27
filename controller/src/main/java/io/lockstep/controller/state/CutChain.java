package io.lockstep.controller.state;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import io.lockstep.protocol.cluster.ClusterMetadata;
import io.lockstep.protocol.cluster.ControllerMessage.Cuts;
import io.lockstep.protocol.cluster.Cut;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The retained cuts: immutable encoded blocks that are identical on every replica, then a decoded tail. */
public final class CutChain {
    static final int BLOCK_CUT_COUNT = 1024;

    /** About 40 minutes of cuts at full load. */
    private static final long MAX_BLOCK_BYTES = 64 << 20;

    private final NavigableMap<Long, Cuts> blocks = new TreeMap<>();
    private List<Cut> tail;
    private List<Cut> decodedBlock = List.of();
    private long blockBytes;

    /** Restores the chain from the result of {@link #listBlocks}. */
    CutChain(List<Cuts> storedBlocks) {
        storedBlocks.subList(0, storedBlocks.size() - 1).forEach(this::addBlock);
        tail = new ArrayList<>(storedBlocks.getLast().decode());
    }

    /** Returns a number that only a forced recovery changes, and that each one increases. */
    public static long getHistoryNumber(ClusterMetadata metadata) {
        return metadata.retainedCut().getHistoryNumber();
    }

    public Cut latestCut() {
        return tail.getLast();
    }

    /** Returns the time from the cut after {@code appliedCut} to {@code knownCut}, or 0 if one is not retained. */
    public long computeLagMillis(long appliedCut, long knownCut) {
        Cut firstUnapplied = findCut(appliedCut + 1);
        Cut known = findCut(knownCut);
        return findCut(appliedCut) == null || firstUnapplied == null || known == null
                ? 0
                : Math.max(0, known.timeMicros() - firstUnapplied.timeMicros()) / 1000;
    }

    public @Nullable Cut findCut(long number) {
        return Iterables.get(findBlock(number), Math.floorMod(number, BLOCK_CUT_COUNT), null);
    }

    /** Returns up to {@code maxCount} cuts from {@code firstNumber}; none if that cut is expired or in the future. */
    public List<Cut> listCuts(long firstNumber, int maxCount) {
        List<Cut> block = findBlock(firstNumber);
        int offset = Math.floorMod(firstNumber, BLOCK_CUT_COUNT);
        if (offset >= block.size()) {
            return List.of();
        }
        return List.copyOf(block.subList(offset, offset + Math.min(block.size() - offset, maxCount)));
    }

    void append(Cut cut) {
        if (tail.size() == BLOCK_CUT_COUNT) {
            addBlock(Cuts.encode(tail));
            decodedBlock = tail;
            tail = new ArrayList<>();
        }
        tail.add(cut);
    }

    /** Drops the blocks that end before {@code retainedNumber}, and the oldest ones above the size limit. */
    void trim(long retainedNumber) {
        while (!blocks.isEmpty()
                && (blocks.firstKey() + BLOCK_CUT_COUNT <= retainedNumber || blockBytes > MAX_BLOCK_BYTES)) {
            blockBytes -= blocks.pollFirstEntry().getValue().following().length;
        }
    }

    /** Returns the complete blocks, then the tail. */
    List<Cuts> listBlocks() {
        return ImmutableList.<Cuts>builder()
                .addAll(blocks.values())
                .add(Cuts.encode(tail))
                .build();
    }

    private void addBlock(Cuts block) {
        blocks.put(block.first().number(), block);
        blockBytes += block.following().length;
    }

    private List<Cut> findBlock(long number) {
        long firstNumber = number - Math.floorMod(number, BLOCK_CUT_COUNT);
        if (firstNumber == tail.getFirst().number()) {
            return tail;
        }
        Cuts block = blocks.get(firstNumber);
        if (block == null) {
            return List.of();
        }
        if (decodedBlock.isEmpty() || decodedBlock.getFirst().number() != firstNumber) {
            decodedBlock = block.decode();
        }
        return decodedBlock;
    }
}
