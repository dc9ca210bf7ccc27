package io.lockstep.testing.nestmarket;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.testing.process.Commands;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(OS.LINUX)
class MeasureIT {
    /** The exit code is not checked, because it depends on latencies. */
    @Test
    void reportsALoadACrashAndAVerification(@TempDir Path directory) {
        String report = measure("--nodes=3", "--share-cores", "--data-dir=" + directory, "--output=" + directory);

        assertThat(report)
                .contains("| load | succeeded", "| verify | succeeded", "| SQL of crash | succeeded", "| 1 of 1 |")
                .contains("| Computing |", "kill server")
                .doesNotContain("WRONG ANSWERS");
    }

    @Test
    void namesAnUnknownKeyOfTheSchedule(@TempDir Path directory) {
        assertThat(measure("--set=custmers=5", "--output=" + directory))
                .contains("cannot use the schedule", "custmers");
    }

    private static String measure(String... options) {
        var builder = new ProcessBuilder("python3", "-B", "bench/measure", "local", "bench/schedules/smoke.toml")
                .directory(Commands.PROJECT_ROOT.toFile());
        builder.command().addAll(List.of(options));
        return Commands.run(builder).output();
    }
}
