package io.lockstep.cli.transfer;

import java.io.Console;
import me.tongfei.progressbar.ProgressBar;
import me.tongfei.progressbar.ProgressBarBuilder;
import me.tongfei.progressbar.ProgressBarStyle;
import org.jspecify.annotations.Nullable;

/** A progress bar on standard error that is shown only on a terminal. Thread-safe. */
public final class RowProgress implements AutoCloseable {
    public static final long UNKNOWN_TOTAL = -1;

    private final @Nullable ProgressBar bar;

    @SuppressWarnings("SystemConsoleNull") // JDK 25 returns null again when there is no terminal.
    public RowProgress(String taskName, long totalRowCount) {
        Console console = System.console();
        bar = console != null && console.isTerminal()
                ? new ProgressBarBuilder()
                        .setTaskName(taskName)
                        .setInitialMax(totalRowCount)
                        .setUnit(" rows", 1)
                        .setStyle(ProgressBarStyle.ASCII)
                        .showSpeed()
                        .build()
                : null;
    }

    public void advance(long rowCount) {
        if (bar != null) {
            bar.stepBy(rowCount);
        }
    }

    @Override
    public void close() {
        if (bar != null) {
            bar.close();
        }
    }
}
