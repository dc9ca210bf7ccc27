package io.lockstep.testing.faults.check;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import io.lockstep.testing.faults.history.Query;
import io.lockstep.testing.faults.history.QueryResult;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.IntStream;

/** Computes from the committed writes what a query must return at given log positions. */
final class LedgerModel {
    private final History history;
    private final SetMultimap<Long, Long> accountsByTarget = HashMultimap.create();
    private final Map<Integer, long[]> minIndexesByShard;
    private final Map<Integer, long[]> maxIndexesByShard;

    LedgerModel(History history) {
        this.history = history;
        history.accounts()
                .forEach((accountId, account) ->
                        account.entries().forEach(entry -> accountsByTarget.put(entry.targetId(), accountId)));
        minIndexesByShard = sortIndexes(history, AccountLog::getMinIndex);
        maxIndexesByShard = sortIndexes(history, AccountLog::getMaxIndex);
    }

    /** Describes how {@code result} differs from its query over the log prefixes that end at {@code positions}. */
    Optional<String> findDifference(QueryResult result, List<Long> positions) {
        return switch (result.query().shape()) {
            case ENTRIES -> compareEntryCount(result.rows().size(), positions);
            case GRAND_TOTAL ->
                result.rows().size() == 1
                        ? compareEntryCount(result.rows().getFirst().getFirst(), positions)
                        : Optional.of("expected exactly one row");
            default -> compareVersions(result, positions).or(() -> compareRows(result, positions));
        };
    }

    private Optional<String> compareEntryCount(long entryCount, List<Long> positions) {
        long minCount = countEntries(maxIndexesByShard, positions);
        long maxCount = countEntries(minIndexesByShard, positions);
        return entryCount >= minCount && entryCount <= maxCount
                ? Optional.empty()
                : Optional.of("%d entries, expected %d to %d".formatted(entryCount, minCount, maxCount));
    }

    private Optional<String> compareVersions(QueryResult result, List<Long> positions) {
        for (QueryResult.Observation seen : result.listObservations()) {
            AccountLog account = history.getAccount(seen.accountId());
            int minVersion = account.getMinVersion(positions);
            int maxVersion = account.getMaxVersion(positions);
            if (seen.version() < minVersion || seen.version() > maxVersion) {
                return Optional.of("%s, expected version %d to %d".formatted(seen, minVersion, maxVersion));
            }
        }
        return Optional.empty();
    }

    private Optional<String> compareRows(QueryResult result, List<Long> positions) {
        Query query = result.query();
        ListMultimap<Long, List<Long>> rowsByAccount = ArrayListMultimap.create();
        // compareVersions covers the last column of a link, which is the version of its target.
        result.rows()
                .forEach(row ->
                        rowsByAccount.put(row.getFirst(), query.readsLinks() ? row.subList(0, row.size() - 1) : row));
        for (long accountId : Sets.union(listSourceAccounts(query), rowsByAccount.keySet())) {
            AccountLog account = history.getAccount(accountId);
            List<List<Long>> rows = rowsByAccount.get(accountId);
            int minVersion = account.getMinVersion(positions);
            if (IntStream.rangeClosed(minVersion, account.getMaxVersion(positions))
                    .mapToObj(version -> computeRows(query, accountId, version))
                    .noneMatch(expected -> expected.size() == rows.size() && rows.containsAll(expected))) {
                return Optional.of("account %d has rows %s, expected %s"
                        .formatted(accountId, rows, computeRows(query, accountId, minVersion)));
            }
        }
        return Optional.empty();
    }

    private Set<Long> listSourceAccounts(Query query) {
        if (!query.hasFilter()) {
            return history.accounts().keySet();
        }
        return query.shape() == Query.Shape.INCOMING_LINKS
                ? accountsByTarget.get(query.accountId())
                : Set.of(query.accountId());
    }

    private List<List<Long>> computeRows(Query query, long accountId, long version) {
        AccountLog account = history.getAccount(accountId);
        if (version == 0 || !listSourceAccounts(query).contains(accountId)) {
            return List.of();
        }
        if (!query.readsLinks()) {
            return List.of(
                    query.shape() == Query.Shape.ACCOUNT
                            ? List.of(accountId, version)
                            : List.of(
                                    accountId,
                                    version,
                                    account.getEntry(version).writeIdSum(),
                                    version));
        }
        return account.entries().subList((int) Math.max(0, version - Query.LINKS_PER_ACCOUNT), (int) version).stream()
                .filter(entry -> query.shape() == Query.Shape.OUTGOING_LINKS || entry.targetId() == query.accountId())
                .map(entry -> List.of(accountId, version, entry.version(), entry.writeId(), entry.targetId()))
                .toList();
    }

    private static long countEntries(Map<Integer, long[]> indexesByShard, List<Long> positions) {
        return indexesByShard.entrySet().stream()
                .mapToLong(shard -> SortedArrays.countAtMost(shard.getValue(), positions.get(shard.getKey())))
                .sum();
    }

    private static Map<Integer, long[]> sortIndexes(History history, BiFunction<AccountLog, Long, Long> getIndex) {
        ListMultimap<Integer, Long> indexes = ArrayListMultimap.create();
        for (AccountLog account : history.accounts().values()) {
            for (long version = 1; account.hasVersion(version); version++) {
                indexes.put(account.shardId(), getIndex.apply(account, version));
            }
        }
        return Maps.toMap(
                indexes.keySet(),
                shardId -> indexes.get(shardId).stream()
                        .mapToLong(Long::longValue)
                        .sorted()
                        .toArray());
    }
}
