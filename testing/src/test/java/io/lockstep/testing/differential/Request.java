package io.lockstep.testing.differential;

import com.google.common.base.CharMatcher;
import com.google.common.collect.Lists;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What a client sends in one call: a statement, a pipeline of statements, a batch or a {@code COPY}.
 *
 * @param template SQL with a question mark for each value
 * @param executions the values of each execution; several make a batch
 */
record Request(
        String template,
        List<List<Parameter>> executions,
        boolean isPrepared,
        @Nullable String copyData) {
    private static final Pattern PLACEHOLDER = Pattern.compile("\\?");

    static Request of(String sql) {
        return new Request(sql, List.of(List.of()), false, null);
    }

    static Request createPipeline(List<Request> parts) {
        return new Request(
                parts.stream().map(Request::template).collect(Collectors.joining("; ")),
                List.of(parts.stream()
                        .flatMap(part -> part.executions.getFirst().stream())
                        .toList()),
                parts.getFirst().isPrepared,
                null);
    }

    /** Combines {@code parts}, which have the same template. */
    static Request createBatch(List<Request> parts) {
        return new Request(
                parts.getFirst().template,
                parts.stream().map(part -> part.executions.getFirst()).toList(),
                parts.getFirst().isPrepared,
                null);
    }

    int countStatements() {
        return executions.size() * (CharMatcher.is(';').countIn(template) + 1);
    }

    Request wrapInBlock() {
        return new Request("BEGIN; " + template + "; COMMIT", executions, isPrepared, copyData);
    }

    List<String> formatWithLiterals() {
        return Lists.transform(
                executions,
                values ->
                        replacePlaceholders(template, index -> values.get(index).toLiteral()));
    }

    String formatWithPlaceholders() {
        return replacePlaceholders(
                template, index -> executions.getFirst().get(index).toPlaceholder());
    }

    /** Returns the equivalent input for psql, in which {@code \;} joins statements into one transaction. */
    String formatScript() {
        if (copyData != null) {
            return template + ";\n" + copyData + "\\.\n";
        }
        if (!isPrepared || executions.getFirst().isEmpty() || template.contains(";")) {
            return String.join("; ", formatWithLiterals()).replace("; ", "\\;\n") + ";\n";
        }
        return "PREPARE replayed (%s) AS %s;\n%s;\nDEALLOCATE replayed;\n"
                .formatted(
                        String.join(", ", Lists.transform(executions.getFirst(), Parameter::getDeclaredType)),
                        replacePlaceholders(formatWithPlaceholders(), index -> "$" + (index + 1)),
                        executions.stream()
                                .map(values -> values.stream()
                                        .map(value -> Parameter.quoteLiteral(value.text()))
                                        .collect(Collectors.joining(", ", "EXECUTE replayed (", ")")))
                                .collect(Collectors.joining("\\;\n")));
    }

    private static String replacePlaceholders(String sql, IntFunction<String> formatter) {
        AtomicInteger index = new AtomicInteger();
        return PLACEHOLDER
                .matcher(sql)
                .replaceAll(_ -> Matcher.quoteReplacement(formatter.apply(index.getAndIncrement())));
    }
}
