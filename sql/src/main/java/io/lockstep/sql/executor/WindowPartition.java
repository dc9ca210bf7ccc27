package io.lockstep.sql.executor;

import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.plan.SortKey;
import io.lockstep.sql.plan.WindowFrame;
import io.lockstep.sql.plan.WindowFrame.BoundKind;
import io.lockstep.sql.type.Values;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The sorted rows of one partition, and the frames of each. <em>Peers</em> are rows with equal sort keys, and form a group. */
final class WindowPartition {
    private final List<SortKey> order;
    private final List<Integer> orderColumns;
    private final List<Object[]> rows = new ArrayList<>();
    private final IntArrayList groupsByRow = new IntArrayList();
    private final IntArrayList groupStarts = new IntArrayList();

    WindowPartition(List<SortKey> order) {
        this.order = order;
        orderColumns = order.stream().map(SortKey::column).toList();
    }

    void addRow(Object[] row) {
        if (rows.isEmpty() || Rows.differIn(row, rows.getLast(), orderColumns)) {
            groupStarts.add(rows.size());
        }
        groupsByRow.add(groupStarts.size() - 1);
        rows.add(row);
    }

    int size() {
        return rows.size();
    }

    Object[] getRow(int index) {
        return rows.get(index);
    }

    int getGroup(int row) {
        return groupsByRow.getInt(row);
    }

    /** Returns the first row of {@code group}, which may lie outside the partition. */
    int getGroupStart(long group) {
        return group >= groupStarts.size() ? size() : groupStarts.getInt((int) Math.max(0, group));
    }

    /** Returns the frame of {@code row} as ascending ranges, each as its first row and the row after its last. Any may be empty. */
    int[] listFrameRanges(WindowFrame frame, int row) {
        int start = findBound(frame, row, /* isEnd= */ false);
        int end = Math.max(start, findBound(frame, row, /* isEnd= */ true));
        int groupStart = getGroupStart(getGroup(row));
        int groupEnd = getGroupStart(getGroup(row) + 1L);
        int[] bounds = switch (frame.exclusion()) {
            case NO_OTHERS -> new int[] {start, end};
            case CURRENT_ROW -> new int[] {start, row, row + 1, end};
            case GROUP -> new int[] {start, groupStart, groupEnd, end};
            case TIES -> new int[] {start, groupStart, row, row + 1, groupEnd, end};
        };
        Arrays.setAll(bounds, i -> Math.clamp(bounds[i], start, end));
        return bounds;
    }

    private int findBound(WindowFrame frame, int row, boolean isEnd) {
        WindowFrame.Bound bound = isEnd ? frame.end() : frame.start();
        if (bound.kind() == BoundKind.UNBOUNDED_PRECEDING || bound.kind() == BoundKind.UNBOUNDED_FOLLOWING) {
            return isEnd ? size() : 0;
        }
        long distance = isEnd ? 1 : 0;
        if (bound.column() >= 0 && frame.unit() != WindowFrame.Unit.RANGE) {
            long offset = (Long) requireOffset(rows.get(row)[bound.column()]);
            checkOffset(offset >= 0);
            distance += Math.min(offset, size()) * (bound.kind() == BoundKind.PRECEDING ? -1 : 1);
        } else if (bound.column() >= 0 && rows.get(row)[frame.rangeColumn()] != null) {
            return searchRange(frame.rangeColumn(), bound, row, isEnd);
        }
        return frame.unit() == WindowFrame.Unit.ROWS
                ? Math.clamp(row + distance, 0, size())
                : getGroupStart(getGroup(row) + distance);
    }

    private int searchRange(int keyColumn, WindowFrame.Bound bound, int row, boolean isEnd) {
        Object limit = requireOffset(rows.get(row)[bound.column()]);
        int direction = compareInOrder(rows.get(row)[keyColumn], limit);
        checkOffset(bound.kind() == BoundKind.PRECEDING ? direction >= 0 : direction <= 0);
        int low = 0;
        int high = size();
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (compareInOrder(rows.get(middle)[keyColumn], limit) < (isEnd ? 1 : 0)) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    private int compareInOrder(@Nullable Object key, Object limit) {
        SortKey sortKey = order.getFirst();
        if (key == null) {
            return sortKey.nullsFirst() ? -1 : 1;
        }
        return sortKey.descending() ? Values.compare(limit, key) : Values.compare(key, limit);
    }

    private static Object requireOffset(@Nullable Object offset) {
        if (offset == null) {
            throw new SqlException(SqlState.NULL_VALUE_NOT_ALLOWED, "the offset of a frame must not be null");
        }
        return offset;
    }

    private static void checkOffset(boolean isNonNegative) {
        if (!isNonNegative) {
            throw new SqlException(
                    SqlState.INVALID_PRECEDING_OR_FOLLOWING_SIZE, "the offset of a frame must not be negative");
        }
    }
}
