package io.lockstep.testing.process;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.ObjectArrays;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;

/** Runs programs for tests. */
public final class Commands {
    public static final Path PROJECT_ROOT =
            Path.of(System.getProperty("lockstep.root", ".")).toAbsolutePath().normalize();
    private static final Duration TIMEOUT = Duration.ofMinutes(20);

    /** The exit code of a program, and its standard output and error, interleaved. */
    public record Result(int exitCode, String output) {
        public String requireSuccess() {
            checkState(exitCode == 0, "exit code %s, with output:\n%s", exitCode, output);
            return output;
        }
    }

    private Commands() {}

    public static Result runLockstep(String... arguments) {
        return run(ObjectArrays.concat(PROJECT_ROOT.resolve("bin/lockstep").toString(), arguments));
    }

    public static Result run(String... command) {
        return run(new ProcessBuilder(command));
    }

    public static Result run(ProcessBuilder builder) {
        try {
            Path outputFile = Files.createTempFile("lockstep-command", ".log");
            builder.environment().put("LOCKSTEP_SKIP_BUILD", "1");
            Process process = builder.redirectErrorStream(true)
                    .redirectOutput(outputFile.toFile())
                    .start();
            try {
                process.getOutputStream().close();
                boolean hasExited = process.waitFor(TIMEOUT);
                String output = new String(Files.readAllBytes(outputFile), UTF_8);
                checkState(
                        hasExited,
                        "%s timed out, with output:\n%s",
                        builder.command().getFirst(),
                        output);
                return new Result(process.exitValue(), output);
            } finally {
                process.destroyForcibly();
                Files.delete(outputFile);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException(
                    "interrupted while running " + builder.command().getFirst(), e);
        }
    }
}
