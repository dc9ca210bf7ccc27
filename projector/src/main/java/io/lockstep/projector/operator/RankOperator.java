package io.lockstep.projector.operator;

import com.google.common.primitives.Ints;
import io.lockstep.projector.state.SortedMultiset;
import io.lockstep.projector.state.StageState;
import io.lockstep.projector.state.StateLoader;
import io.lockstep.runtime.codec.ByteReader;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.sql.plan.Plan;
import io.lockstep.storage.PackedRow;
import io.lockstep.storage.RowCodec;
import java.util.Arrays;
import java.util.List;

/**
 * Appends {@code row_number}, {@code rank} or {@code dense_rank} to the rows of each group whose rank is at most a bound.
 * A <em>tier</em> is the rows with one rank. A row joins or leaves its published tier at once. At the end of a step, the
 * tiers of each changed group are ranked again, and only those whose rank has changed are rewritten.
 */
public final class RankOperator extends Operator {
    /** These hold the tiers of a usual output. */
    private static final int TOP_LEAF_COUNT = 2;

    private final StepContext context;
    private final Operator input;
    private final Plan.RankFunction function;
    private final long maxRank;
    private final KeyEncoder groupEncoder;
    private final KeyEncoder orderEncoder;

    /** By group, each sort key with the number of its rows. For {@code row_number} it also holds the row, as {@link SortedElements} do. */
    private final SortedMultiset tiers;

    /** By group and sort key. Unused for {@code row_number}. */
    private final SortedMultiset tierRows;

    /** By group, the tiers of the output, each followed by its rank. */
    private final SortedMultiset publishedTiers;

    private final SortedMultiset changedGroups;
    private final ByteWriter group;
    private final ByteWriter scratch = new ByteWriter();
    private final RowBuffer output;

    /** The next tier of {@link #group} that belongs in the output, or empty if there is none. */
    private final ByteWriter tier;

    private long rank;
    private long tierRowCount;

    /** The tier and rank up to which {@link #publishedTiers} is correct. */
    private final ByteWriter position;

    /** 1 or -1 while the rows of the tier at {@link #position} are being emitted, and otherwise 0. */
    private int emittedSign;

    private boolean isInputComplete;

    public RankOperator(StepContext context, StageState state, Operator input, Plan.Window window, long maxRank) {
        this.context = context;
        this.maxRank = maxRank;
        function = window.function();
        groupEncoder = KeyEncoder.ofColumns(Ints.toArray(window.partitionColumns()));
        orderEncoder = new KeyEncoder(window.order());
        tiers = new SortedMultiset(state);
        tierRows = new SortedMultiset(state);
        publishedTiers = new SortedMultiset(state);
        scratch.writeByte(0);
        changedGroups = new SortedMultiset(state).select(scratch);
        group = context.createBuffer();
        tier = context.createBuffer();
        position = context.createBuffer();
        output = new RowBuffer(context);
        this.input = new ReadAheadOperator(
                context, input, List.of(tiers.table(), tierRows.table(), publishedTiers.table()), this::requestState);
    }

    @Override
    public PollResult poll() {
        output.clear();
        while (!isInputComplete) {
            PollResult result = input.poll();
            if (result == PollResult.PENDING) {
                return pause(result);
            }
            isInputComplete = result == PollResult.END;
            if (!isInputComplete && addChange(input.row(), input.weight())) {
                return PollResult.CHANGE;
            }
        }
        while (!context.shouldYield()) {
            if (emittedSign != 0) {
                return emitTierRow();
            }
            if (group.size() > 0) {
                compareNextTier();
            } else if (!startNextGroup()) {
                isInputComplete = false;
                return pause(PollResult.END);
            }
        }
        return pause(PollResult.PENDING);
    }

    /** Returns whether it has emitted the change, because its tier is published. */
    private boolean addChange(PackedRow row, long weight) {
        context.countValue("a ranked row", orderEncoder.estimateBytes(row) + 2L * row.length());
        encodeKeys(row);
        if (changedGroups.findWeight(group.array(), group.size()) == 0) {
            changedGroups.add(group, 1);
        }
        boolean isEmitted = false;
        if (function == Plan.RankFunction.ROW_NUMBER) {
            SortedElements.appendRow(tier, row.array(), row.offset(), row.length());
        } else {
            row.copyAllFields(position);
            select(tierRows, tier, tier.size()).add(position, weight);
            position.reset();
            if (select(publishedTiers).seekCeiling(tier.array(), tier.size())) {
                publishedTiers.copyElement(position);
            }
            isEmitted = Arrays.equals(
                    position.array(), 0, Math.max(0, position.size() - Long.BYTES), tier.array(), 0, tier.size());
            if (isEmitted) {
                row.copyAllFields(output.startRow());
            }
        }
        select(tiers).add(tier, weight);
        if (isEmitted) {
            finishOutput(weight);
        }
        clearGroup();
        return isEmitted;
    }

    private void requestState(PackedRow row, StateLoader loader) {
        encodeKeys(row);
        tiers.requestElement(group, tier, loader);
        tiers.requestFirstLeaves(group, TOP_LEAF_COUNT, loader);
        publishedTiers.requestFirstLeaves(group, TOP_LEAF_COUNT, loader);
        if (function != Plan.RankFunction.ROW_NUMBER) {
            group.writeBytes(tier.array(), 0, tier.size());
            tierRows.requestFirstLeaves(group, 1, loader);
        }
        clearGroup();
    }

    private void encodeKeys(PackedRow row) {
        // The leading bytes keep a group or a tier without keys from being empty.
        group.writeByte(0);
        groupEncoder.writeKey(group, row);
        tier.writeByte(0);
        orderEncoder.writeKey(tier, row);
    }

    private boolean startNextGroup() {
        if (!changedGroups.seekFirst()) {
            return false;
        }
        changedGroups.copyElement(group);
        changedGroups.add(group, -1);
        rank = 1;
        readTier(select(tiers).seekFirst());
        return true;
    }

    /** Merges the published tiers with the current ones, which are both in the order of their sort keys. */
    private void compareNextTier() {
        boolean hasPublished = select(publishedTiers).seekHigher(position.array(), position.size());
        if (!hasPublished && tier.size() == 0) {
            clearGroup();
            return;
        }
        position.reset();
        if (hasPublished) {
            publishedTiers.copyElement(position);
        }
        scratch.reset();
        scratch.writeBytes(tier.array(), 0, tier.size());
        scratch.writeLong(rank);
        context.countBytes(scratch.size());
        int order = !hasPublished
                ? 1
                : tier.size() == 0
                        ? -1
                        : Arrays.compareUnsigned(
                                position.array(), 0, position.size(), scratch.array(), 0, scratch.size());
        if (order >= 0) {
            position.reset();
            position.writeBytes(scratch.array(), 0, scratch.size());
            advanceTier();
        }
        if (order != 0) {
            select(publishedTiers).add(position, Integer.signum(order));
            boolean hasRows = function == Plan.RankFunction.ROW_NUMBER
                    || select(tierRows, position, position.size() - Long.BYTES).seekFirst();
            emittedSign = hasRows ? Integer.signum(order) : 0;
        }
    }

    private void advanceTier() {
        rank += function == Plan.RankFunction.RANK ? tierRowCount : 1;
        if (function != Plan.RankFunction.ROW_NUMBER || --tierRowCount == 0 || rank > maxRank) {
            readTier(select(tiers).seekHigher(tier.array(), tier.size()));
        }
    }

    private void readTier(boolean isFound) {
        tier.reset();
        if (isFound && rank <= maxRank) {
            tiers.copyElement(tier);
            tierRowCount = tiers.getWeight();
        }
    }

    private PollResult emitTierRow() {
        long weight = emittedSign;
        if (function == Plan.RankFunction.ROW_NUMBER) {
            int size = position.size();
            position.setSize(size - Long.BYTES);
            output.startRow()
                    .writeBytes(
                            position.array(),
                            SortedElements.getRowOffset(position),
                            SortedElements.getRowLength(position));
            position.setSize(size);
            emittedSign = 0;
        } else {
            tierRows.copyElement(output.startRow());
            weight *= tierRows.getWeight();
            emittedSign = tierRows.seekNext() ? emittedSign : 0;
        }
        return finishOutput(weight);
    }

    /** Appends the rank of the tier at {@link #position}. */
    private PollResult finishOutput(long weight) {
        RowCodec.writeLong(
                output.fields(), new ByteReader(position.array(), position.size() - Long.BYTES, Long.BYTES).readLong());
        context.countBytes(output.fields().size());
        return emit(output.finishRow(), weight);
    }

    private void clearGroup() {
        group.resetAndTrim();
        tier.resetAndTrim();
        position.resetAndTrim();
        scratch.resetAndTrim();
    }

    private SortedMultiset select(SortedMultiset multiset) {
        return select(multiset, tier, 0);
    }

    /** Selects the multiset whose key is {@link #group} and then the first {@code length} bytes of {@code suffix}. */
    private SortedMultiset select(SortedMultiset multiset, ByteWriter suffix, int length) {
        scratch.reset();
        scratch.writeBytes(group.array(), 0, group.size());
        scratch.writeBytes(suffix.array(), 0, length);
        return multiset.select(scratch);
    }
}
