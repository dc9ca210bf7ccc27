package io.lockstep.cli.follow;

import com.google.common.base.Stopwatch;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/**
 * Applies generated changes to a scratch table, so that the JVMs of the command and the nodes have compiled the path of a batch before the
 * first real one. The copy does not use that path. journal/design/follow.md has the gain.
 */
final class WarmUp {
    private static final Duration DURATION = Duration.ofSeconds(3);
    private static final int MAX_BATCH_ROW_COUNT = 200;
    private static final int KEY_COUNT = 1000;

    private WarmUp() {}

    static void applyBatches(Mirror mirror) throws SQLException {
        List<SourceTable.Column> columns = new ArrayList<>();
        for (String type : List.of("bigint", "integer", "text", "numeric", "timestamptz")) {
            int number = columns.size() + 1;
            columns.add(new SourceTable.Column(number, "c" + number, "", 0, -1, type, type, null, null));
        }
        SourceTable table = new SourceTable(
                0, "lockstep_follow", "", 0, "", List.of(1, 2), false, false, null, false, List.of(), null, columns);
        mirror.execute(String.join(";", Migrations.planCreation(table, 0)));
        ChangeWriter writer = new ChangeWriter(mirror.connection(), SourceTable::formatStagingName);
        Random random = new Random(0);
        Stopwatch stopwatch = Stopwatch.createStarted();
        while (stopwatch.elapsed().compareTo(DURATION) < 0) {
            for (int i = random.nextInt(MAX_BATCH_ROW_COUNT); i >= 0; i--) {
                String key = Integer.toString(random.nextInt(KEY_COUNT));
                Row row = Row.createFrom(
                        List.of(key, Integer.toString(i % 8), "text", i + ".50", "2000-01-01 00:00:00.5+00"));
                writer.addChange(table, i == 1 ? new PgOutput.Change(0, row, null) : new PgOutput.Change(0, null, row));
            }
            writer.commit("UPDATE " + Mirror.PROGRESS_TABLE + " SET phase = phase WHERE name = 'source'");
        }
        mirror.execute("DROP TABLE " + table.formatStagingName());
    }
}
