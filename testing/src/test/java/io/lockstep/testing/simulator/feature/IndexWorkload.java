package io.lockstep.testing.simulator.feature;

import io.lockstep.testing.simulator.SqlClient.Response;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;

/** Each session writes and reads a new team through its indexes, while another creates and drops some of them. */
final class IndexWorkload extends Workload {
    private static final int VALUE_COUNT = 6;
    private static final String SELECT_SQL = "SELECT id, right(email, 1), level FROM members WHERE ";

    private final Map<Long, List<List<Member>>> possibleMembersByTeam = new TreeMap<>();
    private final String emailPrefix = "e".repeat(context.sizes.keyLength());
    private long nextTeam;

    private record Member(long id, long email, long level) {}

    private record Change(String sql, List<Member> after) {}

    IndexWorkload(WorkloadContext context) {
        super(context);
    }

    @Override
    List<String> listSchemaStatements() {
        return List.of(
                "CREATE TABLE members (team bigint, id bigint, email text, level bigint, PRIMARY KEY (team, id), UNIQUE (team, email))");
    }

    @Override
    void startClients() {
        context.startClients(2, this::changeTeam);
        context.startClients(1, client -> {
            client.allowErrors("40001");
            client.executeSql(simulation.drawElement(List.of(
                    "CREATE INDEX IF NOT EXISTS members_local ON members (team, level DESC)",
                    "DROP INDEX IF EXISTS members_local",
                    "CREATE INDEX IF NOT EXISTS members_global ON members (level)",
                    "DROP INDEX IF EXISTS members_global")));
            client.sleepUpTo(Duration.ofSeconds(context.faults.getTimeScale()));
        });
    }

    @Override
    void checkFinalState() {
        possibleMembersByTeam.forEach((team, expected) -> {
            List<String> rows = sortRows(cluster.executeWithRetries(SELECT_SQL + "email > '' AND team = " + team));
            checks.checkCondition(
                    FeatureCheck.INDEX_READ,
                    expected.stream()
                            .anyMatch(members -> formatRows(members.stream()).equals(rows)),
                    "team %s has %s, expected one of %s",
                    team,
                    rows,
                    expected);
        });
    }

    private void changeTeam(BlockingClient client) {
        // An older team has rows from before the current indexes. It is taken from the map while this session owns it.
        long oldTeam = random.nextLong(nextTeam + 1);
        boolean reusesTeam =
                possibleMembersByTeam.getOrDefault(oldTeam, List.of()).size() == 1;
        long team = reusesTeam ? oldTeam : nextTeam++;
        List<List<Member>> possible = reusesTeam ? possibleMembersByTeam.remove(team) : List.of(List.of());
        client.allowErrors("23505", "40001");
        try {
            for (int i = 0; i < 6 && possible.size() == 1; i++) {
                List<Member> members = possible.getFirst();
                checkIndexRead(client, team, members);
                possible = runTransaction(client, team, members);
            }
        } finally {
            possibleMembersByTeam.put(team, possible);
        }
    }

    /** Returns the possible members afterwards. */
    private List<List<Member>> runTransaction(BlockingClient client, long team, List<Member> members) {
        Change change = drawChange(team, members);
        boolean isInBlock = simulation.drawBoolean(0.3);
        Response response = isInBlock ? client.tryExecuteSql("BEGIN", change.sql) : client.tryExecuteSql(change.sql);
        if (response.isSuccess() || response.sqlState().equals("23505")) {
            boolean isUnique = isUnique(change.after, Member::id) && isUnique(change.after, Member::email);
            checks.checkCondition(
                    FeatureCheck.UNIQUE_INDEX,
                    response.isSuccess() == isUnique,
                    "%s for %s on %s",
                    response,
                    change,
                    members);
        }
        if (isInBlock) {
            BlockingClient.requireSuccess(response);
            checkIndexRead(client, team, change.after);
            response = client.tryExecuteSql("COMMIT");
        }
        return Outcome.fromResponse(response).listPossibleStates(members, List.of(), change.after);
    }

    private Change drawChange(long team, List<Member> members) {
        Member drawn =
                new Member(random.nextInt(VALUE_COUNT), random.nextInt(VALUE_COUNT), random.nextInt(VALUE_COUNT));
        String email = formatEmail(drawn.email);
        String insertSql = "INSERT INTO members VALUES (%d, %d, %s, %d)".formatted(team, drawn.id, email, drawn.level);
        List<Member> after = new ArrayList<>(members);
        String sql = switch (random.nextInt(7)) {
            case 0 -> {
                after.replaceAll(old -> old.id == drawn.id ? drawn : old);
                yield "UPDATE members SET email = %s, level = (SELECT %d) WHERE team = %d AND id = %d"
                        .formatted(email, drawn.level, team, drawn.id);
            }
            case 1 -> {
                after.replaceAll(old -> old.email == drawn.email ? drawn : old);
                yield "UPDATE members SET id = %d, level = %d WHERE team = %d AND email = %s"
                        .formatted(drawn.id, drawn.level, team, email);
            }
            case 2 -> {
                after.removeIf(old -> old.level == drawn.level);
                yield "DELETE FROM members WHERE team = %d AND level = %d".formatted(team, drawn.level);
            }
            case 3 -> {
                after.removeIf(old -> old.email == drawn.email);
                after.add(drawn);
                yield insertSql + " ON CONFLICT (team, email) DO UPDATE SET id = excluded.id, level = excluded.level";
            }
            default -> {
                after.add(drawn);
                yield insertSql;
            }
        };
        return new Change(sql, after);
    }

    private void checkIndexRead(BlockingClient client, long team, List<Member> members) {
        long value = random.nextInt(VALUE_COUNT);
        checkRead(
                client,
                "team = " + team + " AND email = " + formatEmail(value),
                members.stream().filter(member -> member.email == value));
        // The keyed read above has raised the token, so reads at a cut see the same rows.
        String teamCondition = simulation
                .drawElement(List.of("team = %d", "team = %d", "team IN (%d, -1)", "team + 0 = %d"))
                .formatted(team);
        if (random.nextBoolean()) {
            checkRead(
                    client,
                    teamCondition + " AND level = " + value,
                    members.stream().filter(member -> member.level == value));
        } else {
            checkRead(
                    client,
                    teamCondition + " AND level >= " + value,
                    members.stream().filter(member -> member.level >= value));
        }
    }

    private void checkRead(BlockingClient client, String condition, Stream<Member> expected) {
        checks.checkEqual(
                FeatureCheck.INDEX_READ,
                client,
                sortRows(client.queryRows(SELECT_SQL + condition)),
                formatRows(expected));
    }

    private String formatEmail(long email) {
        return "'" + emailPrefix + email + "'";
    }

    private static boolean isUnique(List<Member> members, Function<Member, Long> column) {
        return members.stream().map(column).distinct().count() == members.size();
    }

    private static List<String> formatRows(Stream<Member> members) {
        return members.map(member -> member.id + "," + member.email + "," + member.level)
                .sorted()
                .toList();
    }
}
