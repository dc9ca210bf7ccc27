package io.lockstep.testing.process;

import java.io.IOException;
import java.io.StringWriter;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.postgresql.PGConnection;

/** Reads whole relations, for comparison between servers. */
public final class Relations {
    private Relations() {}

    /** Returns the rows in COPY's text format. */
    public static List<String> copySortedRows(Connection connection, String relation) throws SQLException, IOException {
        StringWriter output = new StringWriter();
        connection
                .unwrap(PGConnection.class)
                .getCopyAPI()
                .copyOut("COPY (SELECT * FROM " + relation + ") TO STDOUT", output);
        return output.toString().lines().sorted().toList();
    }
}
