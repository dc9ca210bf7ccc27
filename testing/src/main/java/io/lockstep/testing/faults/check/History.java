package io.lockstep.testing.faults.check;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.lockstep.testing.faults.history.AdminStatement;
import io.lockstep.testing.faults.history.Operation;
import io.lockstep.testing.faults.history.Query;
import io.lockstep.testing.faults.history.QueryResult;
import io.lockstep.testing.faults.history.Read;
import io.lockstep.testing.faults.history.Write;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Recorded operations in order of their start, and the committed writes that the final state shows. */
public final class History {
    private final List<Operation> operations;
    private final Map<Long, Write> writesById = new HashMap<>();
    private final Map<Long, AccountLog> accounts = new TreeMap<>();
    private final ListMultimap<Long, Long> versionsByWriteId = ArrayListMultimap.create();
    private final Map<String, Long> dropMicrosByView = new HashMap<>();
    private final AccountLog emptyAccount = new AccountLog(List.of(), Map.of());

    public History(List<Operation> recordedOperations) {
        operations = recordedOperations.stream()
                .sorted(Comparator.comparingLong(operation -> operation.call().startMicros()))
                .toList();
        listOperations(Write.class).forEach(write -> writesById.put(write.writeId(), write));
        listOperations(AdminStatement.class).stream()
                .filter(statement -> statement.kind() == AdminStatement.Kind.DROP_VIEW)
                .forEach(drop -> dropMicrosByView.putIfAbsent(
                        drop.viewName(), drop.call().startMicros()));
        List<QueryResult> results = listOperations(Read.class).stream()
                .flatMap(read -> read.results().stream())
                .toList();
        loadFinalState(results.reversed().stream()
                .filter(result -> result.query().shape() == Query.Shape.ENTRIES)
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("the history has no final scan of the entries")));
        for (QueryResult result : results) {
            if (result.hasCut()) {
                result.listObservations()
                        .forEach(seen -> getAccount(seen.accountId()).narrowBounds(seen.version(), result.positions()));
            }
        }
        accounts.values().forEach(AccountLog::propagateBounds);
    }

    public <T extends Operation> List<T> listOperations(Class<T> type) {
        return operations.stream().filter(type::isInstance).map(type::cast).toList();
    }

    Collection<List<Operation>> listSessions() {
        return operations.stream()
                .collect(Collectors.groupingBy(operation -> operation.call().sessionId()))
                .values();
    }

    /** Returns the results of all view reads, sorted by cut. */
    List<QueryResult> listResultsByCut() {
        return listOperations(Read.class).stream()
                .flatMap(read -> read.results().stream())
                .filter(QueryResult::hasCut)
                .sorted(Comparator.comparingLong(QueryResult::cut))
                .toList();
    }

    /** Returns when the first {@code DROP} of the view began, or {@link Long#MAX_VALUE}. */
    long getDropMicros(String viewName) {
        return dropMicrosByView.getOrDefault(viewName, Long.MAX_VALUE);
    }

    Map<Long, AccountLog> accounts() {
        return accounts;
    }

    AccountLog getAccount(long accountId) {
        return accounts.getOrDefault(accountId, emptyAccount);
    }

    @Nullable
    Write findWrite(long writeId) {
        return writesById.get(writeId);
    }

    /** Returns the versions that {@code write} created: one if it committed, and none if it did not. */
    List<Long> listCommittedVersions(Write write) {
        return versionsByWriteId.get(write.writeId());
    }

    private void loadFinalState(QueryResult entries) {
        entries.rows().forEach(row -> versionsByWriteId.put(row.get(2), row.get(1)));
        entries.rows().stream()
                .sorted(Comparator.comparing(row -> row.get(1)))
                .collect(Collectors.groupingBy(List::getFirst))
                .forEach((accountId, rows) -> accounts.put(accountId, new AccountLog(rows, writesById)));
    }
}
