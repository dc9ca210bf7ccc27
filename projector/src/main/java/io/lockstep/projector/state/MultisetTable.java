package io.lockstep.projector.state;

/** A {@link SortedMultiset} for each key. No key may be a prefix of another. */
public final class MultisetTable {
    private final StateTable<MultisetNode> nodes;

    public MultisetTable(StageState state) {
        nodes = state.createTable(MultisetNode::new);
    }

    public SortedMultiset get(byte[] key) {
        return new SortedMultiset(nodes, nodes.shortenKey(key));
    }
}
