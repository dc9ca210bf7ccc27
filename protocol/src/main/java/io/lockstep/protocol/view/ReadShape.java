package io.lockstep.protocol.view;

import java.util.List;

/**
 * The part of a view read that is fixed for a statement.
 *
 * @param columns ordinals of the view's output columns, in result order
 */
public record ReadShape(long dataflowId, List<Integer> columns, RowEncoding encoding) {}
