package io.lockstep.gateway.activity;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Prepares the text of a statement for other sessions to see. */
public final class QueryText {
    private static final int MAX_LENGTH = 1024;
    private static final Pattern PASSWORD_CLAUSE =
            Pattern.compile("(?is)\\b(?:create|alter)\\s+(?:user|role)\\b.*?\\bpassword\\b");

    private QueryText() {}

    public static String truncate(String sql) {
        return sql.length() <= MAX_LENGTH
                ? sql
                : sql.substring(0, Character.isHighSurrogate(sql.charAt(MAX_LENGTH - 1)) ? MAX_LENGTH - 1 : MAX_LENGTH);
    }

    /** Cuts a statement that defines a user off at its password. */
    static String hidePassword(String sql) {
        Matcher clause = PASSWORD_CLAUSE.matcher(sql);
        return clause.find() ? sql.substring(0, clause.end()) + " <hidden>" : sql;
    }
}
