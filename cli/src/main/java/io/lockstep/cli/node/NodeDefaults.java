package io.lockstep.cli.node;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Ascii;
import com.google.common.base.CaseFormat;
import com.google.common.base.Strings;
import com.google.common.collect.Maps;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Properties;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.IDefaultValueProvider;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.OptionSpec;

/** Supplies an option that is not on the command line from the environment, or else from the configuration file. */
public final class NodeDefaults implements IDefaultValueProvider {
    /** A file is read once, because a pipe such as {@code --config <(command)} is empty the second time. */
    private final Map<String, Properties> propertiesByFile = new HashMap<>();

    @Override
    public @Nullable String defaultValue(ArgSpec argument) {
        OptionSpec option = (OptionSpec) argument;
        if (option.usageHelp() || option.versionHelp()) {
            return null;
        }
        String name = option.longestName().substring("--".length());
        String fromEnvironment = readEnvironment(name);
        String file = findConfigFile(option);
        if (fromEnvironment != null || file == null) {
            return fromEnvironment;
        }
        return propertiesByFile
                .computeIfAbsent(file, _ -> readConfigFile(file, option))
                .getProperty(name);
    }

    static String readSecret(String name, @Nullable Path file) throws IOException {
        String secret =
                file != null ? PropertyFiles.readText(file).strip() : Strings.nullToEmpty(readEnvironment(name));
        checkArgument(
                !secret.isEmpty(),
                "a node authenticates its clients and peers: give --%s-file or set %s",
                name,
                toVariableName(name));
        return secret;
    }

    private static @Nullable String readEnvironment(String optionName) {
        return System.getenv(toVariableName(optionName));
    }

    public static String toVariableName(String optionName) {
        return "LOCKSTEP_" + CaseFormat.LOWER_HYPHEN.to(CaseFormat.UPPER_UNDERSCORE, optionName);
    }

    private static @Nullable String findConfigFile(OptionSpec option) {
        Path fromCommandLine = option.command().findOption("config").getValue();
        return fromCommandLine != null ? fromCommandLine.toString() : readEnvironment("config");
    }

    private static Properties readConfigFile(String file, OptionSpec option) {
        try {
            Properties properties = new Properties();
            Maps.fromProperties(PropertyFiles.read(Path.of(file))).forEach((key, value) -> {
                String name = Ascii.toLowerCase(key).replace('_', '-');
                checkArgument(option.command().optionsMap().containsKey("--" + name), "unknown setting '%s'", key);
                // In this format both would become part of the value, and so name another zone or directory.
                checkArgument(
                        !value.matches("[\"'].*|.*\\s#.*"),
                        "the value of '%s' must have no quotes and no trailing comment",
                        key);
                checkArgument(properties.put(name, value) == null, "'%s' is set twice", name);
            });
            return properties;
        } catch (IOException | IllegalArgumentException e) {
            throw new picocli.CommandLine.ParameterException(
                    option.command().commandLine(), "Cannot use the configuration file " + file + ": " + e, e);
        }
    }
}
