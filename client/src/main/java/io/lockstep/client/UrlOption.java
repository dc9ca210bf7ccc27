package io.lockstep.client;

import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;

/** The {@code --url} option, as a picocli mixin. */
public final class UrlOption {
    @Option(
            names = "--url",
            required = true,
            defaultValue = "${env:LOCKSTEP_URL}",
            showDefaultValue = Visibility.NEVER,
            paramLabel = "URL",
            description = "A libpq URL with one or several hosts. Default: LOCKSTEP_URL.")
    String url;

    public DatabaseUrl parseUrl() {
        return DatabaseUrl.parse(url);
    }
}
