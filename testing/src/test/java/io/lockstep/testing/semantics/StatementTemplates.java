package io.lockstep.testing.semantics;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.io.Resources;
import java.io.IOException;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Reads SQL from a resource with one template per line, in which {@code «a;b»} stands for each alternative. */
final class StatementTemplates {
    private static final Pattern ALTERNATIVES = Pattern.compile("«(.*?)»");

    private StatementTemplates() {}

    static List<String> readStatements(String resourceName) throws IOException {
        return Resources.readLines(Resources.getResource("semantics/" + resourceName), UTF_8).stream()
                .filter(line -> !line.startsWith("#"))
                .flatMap(StatementTemplates::expandTemplate)
                .toList();
    }

    private static Stream<String> expandTemplate(String template) {
        Matcher matcher = ALTERNATIVES.matcher(template);
        if (!matcher.find()) {
            return Stream.of(template);
        }
        return Splitter.on(';')
                .splitToStream(matcher.group(1))
                .flatMap(alternative -> expandTemplate(
                        template.substring(0, matcher.start()) + alternative + template.substring(matcher.end())));
    }
}
