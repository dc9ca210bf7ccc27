package io.lockstep.testing.simulator.feature;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Splitter;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.lockstep.testing.simulator.SqlClient.Response;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Subscribers copy a table and a view as the manual describes, and resume through other nodes after every interruption. */
final class ChangeFeedWorkload extends Workload {
    private final DocumentTable table = new DocumentTable(context, "published");

    /** The versions that any subscriber has seen at each cut. */
    private final NavigableMap<Long, long[]> versionsByCut = new TreeMap<>();

    ChangeFeedWorkload(WorkloadContext context) {
        super(context);
    }

    @Override
    List<String> listSchemaStatements() {
        return table.listSchemaStatements("""
                CREATE MATERIALIZED VIEW published_view AS SELECT document, v.version, score, section, category, payload
                FROM published JOIN published_versions v USING (document)
                """);
    }

    @Override
    void startClients() {
        table.startWriters();
        context.startClients(1, new Subscriber("published")::subscribe);
        context.startClients(1, new Subscriber("published_view")::subscribe);
        // Ordinary reads show what a cut holds, so a feed cannot omit changes and still report progress.
        context.startClients(1, client -> {
            List<String> rows = client.executeSql("BEGIN READ ONLY", "SELECT * FROM published_versions");
            long[] versions = table.checkVersions(FeatureCheck.SCAN, rows, new long[DocumentTable.DOCUMENT_COUNT]);
            checkCutOrder(FeatureCheck.SCAN, Long.parseLong(client.queryValue("SHOW lockstep.read_cut")), versions);
        });
    }

    private void checkCutOrder(FeatureCheck check, long cut, long[] versions) {
        Map.Entry<Long, long[]> earlier = versionsByCut.floorEntry(cut);
        Map.Entry<Long, long[]> later = versionsByCut.ceilingEntry(cut);
        checks.checkCondition(
                check,
                (earlier == null || DocumentTable.covers(versions, earlier.getValue()))
                        && (later == null || DocumentTable.covers(later.getValue(), versions)),
                "versions %s at cut %s contradict a feed or a read at cut %s or %s",
                Arrays.toString(versions),
                cut,
                versionsByCut.floorKey(cut),
                versionsByCut.ceilingKey(cut));
        versionsByCut.put(cut, versions);
    }

    private final class Subscriber {
        private static final long NO_CUT = -1;

        private final String relation;
        private final Multiset<String> rows = HashMultiset.create();
        private final List<List<String>> bufferedChanges = new ArrayList<>();
        private long completedCut = NO_CUT;
        private long[] minVersions;
        private FeatureCheck check;

        Subscriber(String relation) {
            this.relation = relation;
        }

        void subscribe(BlockingClient client) {
            bufferedChanges.clear();
            check = completedCut == NO_CUT ? FeatureCheck.CHANGE_FEED : FeatureCheck.RESUMED_CHANGE_FEED;
            if (completedCut == NO_CUT) {
                rows.clear();
                minVersions = table.getAcknowledgedVersions();
                client.executeSql("SET lockstep.read_consistency = 'latest'", "SELECT * FROM published_versions");
            }
            // A feed that has lost its projectors cannot be resumed after DDL, or once the shards have truncated their
            // logs.
            client.allowErrors("57014", "57P03", "72000");
            client.executeSql("SET statement_timeout = " + random.nextInt(1, 2500 * context.faults.getTimeScale()));
            client.connection().setCopyListener(this::onRow);
            client.connection().pauseReading(Duration.ofMillis(simulation.drawElement(List.of(0, 0, 800))));
            Response response = client.tryExecuteSql("COPY (SUBSCRIBE %s%s) TO STDOUT (FORMAT csv)"
                    .formatted(relation, completedCut == NO_CUT ? "" : " AFTER " + completedCut));
            checkState(!response.isSuccess(), "the feed of %s ended without an error", relation);
            if (response.sqlState().equals("72000")
                    || random.nextInt(3) == 0
                    || (response.sqlState().equals("57P03") && random.nextBoolean())) {
                completedCut = NO_CUT;
            }
        }

        private void onRow(String line) {
            List<String> fields = Splitter.on(',').limit(3).splitToList(line);
            if (!fields.get(1).equals("0")) {
                bufferedChanges.add(fields);
                return;
            }
            long cut = Long.parseLong(fields.getFirst());
            bufferedChanges.forEach(change ->
                    applyChange(Long.parseLong(change.get(0)), Integer.parseInt(change.get(1)), change.get(2), cut));
            bufferedChanges.clear();
            checks.checkCondition(check, cut >= completedCut, "cut %s follows cut %s", cut, completedCut);
            completedCut = cut;
            minVersions = table.checkSnapshot(check, rows, minVersions);
            checkCutOrder(check, cut, minVersions);
        }

        private void applyChange(long cut, int difference, String row, long progressCut) {
            int count = rows.count(row) + difference;
            checks.checkCondition(
                    check,
                    count >= 0 && cut > completedCut && cut == progressCut,
                    "between cuts %s and %s, a change at cut %s leaves %s copies of %s",
                    completedCut,
                    progressCut,
                    cut,
                    count,
                    row);
            rows.setCount(row, count);
        }
    }
}
