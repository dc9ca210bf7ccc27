package io.lockstep.cli;

import io.lockstep.client.UrlOption;
import io.lockstep.client.ViewVerifier;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code lockstep verify}: compares views with the primary. */
@Command(
        name = "verify",
        description = {
            "Compares every replica of the views with the tables at one cut, and repairs any difference.",
            "Exits with 0 if they are equal, 1 if they differ, and 2 if a view could not be compared."
        })
public final class VerifyCommand implements Callable<Integer> {
    @Mixin
    UrlOption urlOption = new UrlOption();

    @Parameters(paramLabel = "VIEW", description = "The views to compare. Without any, all views.")
    List<String> viewNames = new ArrayList<>();

    @Override
    public Integer call() throws SQLException {
        return ViewVerifier.verifyViews(urlOption.parseUrl(), viewNames);
    }
}
