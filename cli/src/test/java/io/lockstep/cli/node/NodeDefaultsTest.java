package io.lockstep.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;

class NodeDefaultsTest {
    @Test
    void readsTheConfigurationFileOnce(@TempDir Path directory) throws IOException {
        Path file = Files.writeString(directory.resolve("node.properties"), "test-setting=a\n");
        OptionSpec setting =
                OptionSpec.builder("--test-setting").type(String.class).build();
        var defaults = new NodeDefaults();
        CommandSpec command = CommandSpec.create()
                .addOption(OptionSpec.builder("--config").type(Path.class).build())
                .addOption(setting)
                .defaultValueProvider(defaults);
        new CommandLine(command).parseArgs("--config=" + file);

        Files.delete(file);

        assertThat(defaults.defaultValue(setting)).isEqualTo("a");
    }
}
