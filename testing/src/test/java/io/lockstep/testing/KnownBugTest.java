package io.lockstep.testing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import org.junit.jupiter.api.Test;
import org.opentest4j.TestAbortedException;

class KnownBugTest {
    private final KnownBug knownBug = new KnownBug();

    @Test
    void expectedFailureSkipsTheTest() {
        assertThat(runSteps(this::addMark, () -> assertIsOne(2))).isInstanceOf(TestAbortedException.class);
        assertThat(runSteps(this::addIntermittentMark, () -> assertIsOne(2))).isInstanceOf(TestAbortedException.class);
    }

    @Test
    void failureBeforeTheMarkFailsTheTest() {
        assertThat(runSteps(this::addIntermittentMark)).isNull();
        assertThat(runSteps(() -> assertIsOne(2), this::addMark)).isInstanceOf(AssertionError.class);
    }

    @Test
    void failureWithAnotherSymptomFailsTheTest() {
        assertThat(runSteps(this::addMark, () -> assertIsOne(3))).isInstanceOf(AssertionError.class);
        assertThat(runSteps(this::addIntermittentMark, () -> assertIsOne(3))).isInstanceOf(AssertionError.class);
    }

    @Test
    void exceptionAfterTheMarkFailsTheTest() {
        assertThat(runSteps(this::addMark, () -> assertIsOne(Integer.parseInt("but was: 2"))))
                .isInstanceOf(NumberFormatException.class);
    }

    @Test
    void onlyAnIntermittentBugMayPass() {
        assertThat(runSteps(this::addMark, () -> assertIsOne(1)))
                .isInstanceOf(AssertionError.class)
                .hasMessageContaining("remove the call of expectFailure");
        assertThat(runSteps(this::addIntermittentMark, () -> assertIsOne(1))).isNull();
    }

    private void addMark() {
        knownBug.expectFailure("but was: 2");
    }

    private void addIntermittentMark() {
        knownBug.expectIntermittentFailure("but was: 2");
    }

    private static void assertIsOne(int actual) {
        assertThat(actual).isEqualTo(1);
    }

    private Throwable runSteps(Runnable... steps) {
        return catchThrowable(() -> knownBug.runTest(() -> {
            for (Runnable step : steps) {
                step.run();
            }
            return null;
        }));
    }
}
