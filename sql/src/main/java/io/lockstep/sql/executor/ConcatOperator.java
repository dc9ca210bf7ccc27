package io.lockstep.sql.executor;

import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads operators one after another, creating each when the previous one ends. */
final class ConcatOperator implements Operator {
    private final InputSupplier inputs;
    private @Nullable Operator current;

    /** Returns the next input, or null if there is none. */
    @FunctionalInterface
    interface InputSupplier {
        @Nullable
        Operator openNextInput();
    }

    ConcatOperator(InputSupplier inputs) {
        this.inputs = inputs;
    }

    /** Returns an operator that creates its one input when it is first read. {@code factory} may suspend. */
    static Operator createLazily(Supplier<Operator> factory) {
        AtomicBoolean isCreated = new AtomicBoolean();
        return new ConcatOperator(() -> {
            Operator input = isCreated.get() ? null : factory.get();
            isCreated.set(true);
            return input;
        });
    }

    @Override
    public Object @Nullable [] nextRow() {
        while (true) {
            if (current == null) {
                current = inputs.openNextInput();
            }
            if (current == null) {
                return null;
            }
            Object[] row = current.nextRow();
            if (row != null) {
                return row;
            }
            close();
        }
    }

    @Override
    public void close() {
        if (current != null) {
            current.close();
            current = null;
        }
    }
}
