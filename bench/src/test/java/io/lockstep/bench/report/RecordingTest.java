package io.lockstep.bench.report;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RecordingTest {
    @Test
    void reportOfFirstWindowsOmitsLaterLatenciesButNoViolation() {
        Recording recording = new Recording(25, 10);
        for (int second = 0; second < 25; second++) {
            recording.recordLatency(
                    SECONDS.toNanos(second), Measure.ORDER_HISTORY, MILLISECONDS.toNanos(second < 20 ? 1 : 100));
        }
        recording.recordViolation("a wrong answer in the last window");
        Limits limits = new Limits(0, "session");

        Report firstWindows = recording.toReport(2);
        assertThat(firstWindows.durationSeconds()).isEqualTo(20);
        assertThat(firstWindows.readsPerSecond()).isEqualTo(1);
        assertThat(firstWindows.violationCount()).isEqualTo(1);
        assertThat(limits.listExceeded(firstWindows)).isEmpty();

        Report allWindows = recording.toReport();
        assertThat(allWindows.durationSeconds()).isEqualTo(25);
        assertThat(allWindows.readsPerSecond()).isEqualTo(1);
        assertThat(limits.listExceeded(allWindows)).singleElement().asString().startsWith("order_history p99");
    }
}
