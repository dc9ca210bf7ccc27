package io.lockstep.client;

import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;

/** The {@code --url} option, as a picocli mixin. */
public final class UrlOption {
    @Option(
            names = "--url",
            showDefaultValue = Visibility.NEVER,
            paramLabel = "URL",
            description = "A libpq URL with one or several hosts. Default: LOCKSTEP_URL.")
    @Nullable
    String url = System.getenv("LOCKSTEP_URL");

    public DatabaseUrl parseUrl() {
        if (url == null) {
            throw new IllegalArgumentException("missing the option --url or the environment variable LOCKSTEP_URL");
        }
        return DatabaseUrl.parse(url);
    }
}
