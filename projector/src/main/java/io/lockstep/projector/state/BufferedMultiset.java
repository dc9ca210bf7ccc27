package io.lockstep.projector.state;

import io.lockstep.runtime.codec.ByteReader;
import io.lockstep.runtime.codec.ByteWriter;
import java.util.List;

/**
 * A {@link SortedMultiset} for elements that are often added and seldom read. Each key has a small header record with its
 * total weight and its latest changes, which move to the B+tree together. Most changes therefore read and dirty no node
 * of the tree. See journal/design/price-view-tails.md.
 *
 * <pre>
 * header  total weight (8), (weight as a signed varint, length as a varint, element)*
 * </pre>
 *
 * An empty multiset has no header.
 */
public final class BufferedMultiset {
    private static final int CHANGES_OFFSET = Long.BYTES;
    private static final int MAX_HEADER_BYTES = 384;
    private static final int MAX_CHANGE_PREFIX_BYTES = 12;

    private final StateTable headers;
    private final SortedMultiset tree;
    private final StateRecord header;
    private final StateRecord requestedHeader;
    private final ByteWriter selectedKey = new ByteWriter();
    private final ByteWriter buffer = new ByteWriter();

    public BufferedMultiset(StageState state) {
        headers = state.createTable();
        tree = new SortedMultiset(state);
        header = state.createCursor();
        requestedHeader = state.createCursor();
    }

    /** Selects the multiset of {@code key}, which it passes to {@link StateTable#shortenKey}. */
    public void select(ByteWriter key) {
        headers.shortenKey(key, 0);
        selectedKey.reset();
        selectedKey.appendBytes(key.array(), 0, key.size());
        header.invalidate();
    }

    public long getTotalWeight() {
        return getHeader().isEmpty() ? 0 : ByteArrays.getLong(header.bytes(), header.valueOffset());
    }

    /** Adds a non-zero {@code weight} to that of {@code element}, which must not become negative. */
    public void add(ByteWriter element, long weight) {
        long totalWeight = getTotalWeight() + weight;
        if (totalWeight > 0 && canBuffer(header, element)) {
            buffer.reset();
            buffer.writeSignedVarLong(weight);
            buffer.writeLengthPrefixed(element.array(), 0, element.size());
            int length = Math.max(header.valueLength(), CHANGES_OFFSET);
            header.resize(length + buffer.size());
            System.arraycopy(buffer.array(), 0, header.bytes(), header.valueOffset() + length, buffer.size());
        } else {
            flushChanges();
            tree.add(element, weight);
            header.resize(totalWeight == 0 ? 0 : CHANGES_OFFSET);
        }
        if (totalWeight != 0) {
            ByteArrays.setLong(header.bytes(), header.valueOffset(), totalWeight);
        }
    }

    /** Returns the trees, which may be read from {@link #flushChanges} until the next {@link #add}. */
    public SortedMultiset getTree() {
        return tree;
    }

    /** Selects the tree of the selected multiset, and moves the changes of its header there. */
    public void flushChanges() {
        tree.select(selectedKey);
        if (getHeader().valueLength() > CHANGES_OFFSET) {
            for (ByteReader changes = readChanges(header); changes.hasRemaining(); ) {
                long weight = readChange(changes);
                tree.add(buffer, weight);
            }
            header.resize(CHANGES_OFFSET);
        }
    }

    public List<StateTable> listTables() {
        return List.of(headers, tree.table());
    }

    /** Like {@link SortedMultiset#requestElement}, for the records that {@link #add} needs. */
    public void requestAddition(ByteWriter key, ByteWriter element, StateLoader loader) {
        if (!headers.findCached(key, requestedHeader)) {
            loader.addKey(headers, key);
        } else if (!canBuffer(requestedHeader, element)) {
            tree.requestElement(key, element, loader);
            for (ByteReader changes = readChanges(requestedHeader); changes.hasRemaining(); ) {
                readChange(changes);
                tree.requestElement(key, buffer, loader);
            }
        }
    }

    private static boolean canBuffer(StateRecord record, ByteWriter element) {
        return Math.max(record.valueLength(), CHANGES_OFFSET) + MAX_CHANGE_PREFIX_BYTES + element.size()
                <= MAX_HEADER_BYTES;
    }

    private static ByteReader readChanges(StateRecord record) {
        ByteReader value = record.readValue();
        value.skip(Math.min(CHANGES_OFFSET, value.remaining()));
        return value;
    }

    /** Copies the element of the next change to {@link #buffer}, and returns its weight. */
    private long readChange(ByteReader changes) {
        long weight = changes.readSignedVarLong();
        int length = changes.readVarInt();
        buffer.reset();
        buffer.appendBytes(changes.array(), changes.skip(length), length);
        return weight;
    }

    private StateRecord getHeader() {
        if (!header.isValid()) {
            headers.find(selectedKey, header);
        }
        return header;
    }
}
