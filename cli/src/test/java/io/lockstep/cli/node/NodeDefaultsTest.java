package io.lockstep.cli.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;

class NodeDefaultsTest {
    private final OptionSpec setting =
            OptionSpec.builder("--test-setting").type(String.class).build();
    private final NodeDefaults defaults = new NodeDefaults();

    @Test
    void readsTheConfigurationFileOnce(@TempDir Path directory) throws IOException {
        Path file = parseFile(directory, "\uFEFFTest_Setting = a \r\n");

        Files.delete(file);

        assertThat(defaults.defaultValue(setting)).isEqualTo("a");
    }

    @ParameterizedTest
    @ValueSource(strings = {"test-setting=a # rack 1", "test-setting=\"a\"", "--test-setting=a"})
    void refusesLineThatWouldBeMisread(String line, @TempDir Path directory) {
        assertThatThrownBy(() -> parseFile(directory, line)).hasMessageContaining("test-setting'");
    }

    private Path parseFile(Path directory, String content) throws IOException {
        Path file = Files.writeString(directory.resolve("node.properties"), content);
        CommandSpec command = CommandSpec.create()
                .addOption(OptionSpec.builder("--config").type(Path.class).build())
                .addOption(setting)
                .defaultValueProvider(defaults);
        new CommandLine(command).parseArgs("--config=" + file);
        return file;
    }
}
