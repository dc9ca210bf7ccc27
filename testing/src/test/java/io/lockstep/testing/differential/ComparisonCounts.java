package io.lockstep.testing.differential;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Joiner;
import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.TreeMultiset;
import java.util.concurrent.atomic.AtomicInteger;

/** Counts what a test has compared, so that it cannot pass by comparing only errors and empty results. Thread-safe. */
final class ComparisonCounts {
    private final AtomicInteger statementCount = new AtomicInteger();
    private final Multiset<StatementForm> requests = ConcurrentHashMultiset.create();
    private final Multiset<StatementForm> successes = ConcurrentHashMultiset.create();
    private final Multiset<StatementForm> successesWithRows = ConcurrentHashMultiset.create();
    private final Multiset<StatementForm> unoptimizedRuns = ConcurrentHashMultiset.create();
    private final Multiset<String> otherOutcomes = ConcurrentHashMultiset.create();

    void recordRequest(StatementForm form, Request request, Outcome outcome) {
        statementCount.addAndGet(request.countStatements());
        requests.add(form);
        if (outcome.isSuccess()) {
            successes.add(form);
        }
        if (outcome.countRows() > 0) {
            successesWithRows.add(form);
        }
    }

    void recordUnoptimizedRun(StatementForm form) {
        unoptimizedRuns.add(form);
    }

    /** Records an error or an allowed difference. */
    void recordOutcome(String description) {
        otherOutcomes.add(description);
    }

    void assertCoverage(int minimumCount) {
        for (StatementForm form : StatementForm.values()) {
            assertThat(successes.count(form))
                    .as("successful statements of the form %s%n%s", form, this)
                    .isGreaterThanOrEqualTo(Math.max(minimumCount, requests.count(form) / 5));
            if (form.hasRows()) {
                assertThat(successesWithRows.count(form))
                        .as("statements of the form %s that changed or returned rows%n%s", form, this)
                        .isGreaterThanOrEqualTo(Math.max(minimumCount, requests.count(form) / 20));
            }
        }
        assertThat(unoptimizedRuns.size())
                .as("comparisons with an unoptimized plan")
                .isGreaterThanOrEqualTo(requests.size() / 20);
    }

    @Override
    public String toString() {
        String format = "%-20s %10s %10s %10s %12s%n";
        StringBuilder text =
                new StringBuilder(format.formatted("form", "requests", "succeeded", "had rows", "unoptimized"));
        for (StatementForm form : StatementForm.values()) {
            text.append(format.formatted(
                    form,
                    requests.count(form),
                    successes.count(form),
                    successesWithRows.count(form),
                    unoptimizedRuns.count(form)));
        }
        text.append(format.formatted(
                "all", requests.size(), successes.size(), successesWithRows.size(), unoptimizedRuns.size()));
        return text + "statements in these requests: " + statementCount + "\n"
                + Joiner.on('\n').join(TreeMultiset.create(otherOutcomes).entrySet());
    }
}
