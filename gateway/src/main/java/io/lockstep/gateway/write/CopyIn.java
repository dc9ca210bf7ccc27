package io.lockstep.gateway.write;

import static java.util.Objects.requireNonNull;

import io.lockstep.gateway.async.Futures;
import io.lockstep.gateway.session.LoopShare;
import io.lockstep.gateway.session.Session;
import io.lockstep.gateway.session.SessionWork;
import io.lockstep.gateway.transaction.WriteOutcome;
import io.lockstep.pgwire.CopyInHandler;
import io.lockstep.pgwire.SessionMemory;
import io.lockstep.pgwire.copy.CopyDecoder;
import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.runtime.work.WorkMeter;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.plan.Command;

/** One execution of {@code COPY FROM STDIN}. The connection is read only while the writer can take more rows. */
public final class CopyIn implements CopyInHandler {

    private final Session session;
    private final CopyDecoder decoder;
    private final RowStreamWriter writer;
    private final LoopShare loopShare;
    private final Runnable rowDecoding;
    private final long unitsPerRow;
    private final SessionMemory.Allocation inputMemory;
    private final LoopFuture<Void> input = new LoopFuture<>();
    private LoopFuture<Void> pendingStep = LoopFuture.DONE;
    private boolean isInputFinished;
    private boolean hasDecodedRow;

    private CopyIn(Session session, CopyDecoder decoder, RowStreamWriter writer) {
        this.session = session;
        this.decoder = decoder;
        this.writer = writer;
        this.inputMemory = session.connection().memory().createAllocation("COPY data");
        this.loopShare = new LoopShare(session);
        this.rowDecoding = () -> hasDecodedRow = decoder.readRow(writer.startRow());
        this.unitsPerRow =
                WorkMeter.BUDGET_UNITS / session.lane().resources().tuning().copySliceRows();
    }

    public static LoopFuture<WriteOutcome> execute(Session session, Command.CopyFrom command, PreparedWrite insert) {
        insert.checkTarget(session);
        String tableName = session.transaction()
                .getCatalog()
                .getTable(command.insert().plan().tableId())
                .name();
        CopyDecoder decoder = CopyDecoder.create(
                command.options(),
                tableName,
                command.columns(),
                session.settings().timeZone());

        CopyIn copy = new CopyIn(
                session,
                decoder,
                new RowStreamWriter(
                        session,
                        insert,
                        new Object[0],
                        new byte[0],
                        null,
                        session.transaction().isSingleStatement()));
        session.cancellation().throwIfCancelled();
        session.recordProgress();
        LoopFuture<Void> input = session.cancellation()
                .addListener(
                        copy.input,
                        () -> copy.onCopyFail(new SqlException(
                                requireNonNull(session.cancellation().reason()))));
        session.connection()
                .startCopyIn(
                        command.options().format().isBinary(), command.columns().size(), copy);
        return input.thenCompose(_ -> copy.writer.finish())
                .exceptionallyCompose(copy.writer::abort)
                .whenComplete((_, _) -> copy.inputMemory.release());
    }

    @Override
    public void onCopyData(byte[] bytes, int offset, int length) {
        inputMemory.resize((long) decoder.getBufferedBytes() + length);
        decoder.append(bytes, offset, length);
        writeDecodedRows();
    }

    @Override
    public void onCopyDone() {
        isInputFinished = true;
        decoder.finishInput();
        writeDecodedRows();
    }

    @Override
    public void onCopyFail(Throwable failure) {
        session.connection().stopCopyIn();
        // Otherwise this is a cancellation, which the pending step reports once its outcome is known.
        if (pendingStep.isDone()) {
            input.completeExceptionally(failure);
        }
    }

    /** Sets {@link #pendingStep} to decode and write the next row. Returns false if there is none yet. */
    private boolean startNextRow() {
        LoopFuture<Void> decoding = SessionWork.run(session, rowDecoding);
        if (decoding.hasSucceeded() && !hasDecodedRow) {
            return false;
        }
        pendingStep = decoding.thenCompose(_ -> hasDecodedRow ? writer.finishRow() : LoopFuture.DONE);
        return true;
    }

    /** Writes rows until the decoder has none left, or pauses the input until a step that has to wait completes. */
    private void writeDecodedRows() {
        session.cancellation().throwIfCancelled();
        while (startNextRow()) {
            if (pendingStep.hasSucceeded()) {
                pendingStep = loopShare.finishStep(unitsPerRow);
            }
            if (!pendingStep.hasSucceeded()) {
                session.connection().setCopyPaused(true);
                Futures.addCallback(pendingStep.thenRun(this::writeDecodedRows), failure -> {
                    if (failure != null) {
                        onCopyFail(failure);
                    }
                });
                return;
            }
        }
        if (isInputFinished) {
            input.complete(null);
        } else {
            session.connection().setCopyPaused(false);
        }
    }
}
