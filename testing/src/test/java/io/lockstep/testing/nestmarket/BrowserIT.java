package io.lockstep.testing.nestmarket;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.Resources;
import io.lockstep.testing.process.Commands;
import io.lockstep.testing.session.SqlSession;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.openqa.selenium.By;
import org.openqa.selenium.OutputType;

/** Drives the console and the example shop in Chromium, and checks the monitoring files against real metrics. */
class BrowserIT extends BrowserTestBase {
    BrowserIT() {
        super(/* nodeCount= */ 3);
    }

    @Test
    void consoleAuthenticatesAndShowsViewsAndFailures() throws Exception {
        cluster.execute("CREATE MATERIALIZED VIEW \"<b>markup</b>\" AS SELECT seller_id FROM sellers");
        browser.get(httpUrl);
        signIn("wrong");
        waitForText(By.id("health"), "password authentication failed");
        assertThat(browser.findElement(By.id("dashboard")).isDisplayed()).isFalse();

        signIn(cluster.getPassword());
        waitForText(By.id("health"), "All views are in step");
        assertThat(browser.findElement(By.id("views")).getText())
                .contains("order_history", "rows equal", "<b>markup</b>");

        cluster.killNode(2);
        waitForText(By.id("health"), "Nodes that are not up: 2");
        Files.write(
                Commands.PROJECT_ROOT.resolve("testing/target/console.png"), browser.getScreenshotAs(OutputType.BYTES));
        cluster.startStoppedNodes();
    }

    @Test
    void consoleShowsTheTrafficOfAnotherNode() throws Exception {
        openConsole();
        AtomicBoolean isRunning = new AtomicBoolean(true);
        try (ExecutorService executor = Executors.newSingleThreadExecutor();
                SqlSession session = new SqlSession(cluster.connect(1))) {
            Future<?> client = executor.submit(() -> {
                while (isRunning.get()) {
                    session.execute(
                            "UPDATE sellers SET name = name || '' WHERE seller_id = 1",
                            "SELECT * FROM product_page WHERE product_id = 1");
                }
                return null;
            });
            try {
                waitForText(By.id("busiest-statements"), "UPDATE sellers");
                waitForText(By.id("busiest-views"), "product_page 100%");
                waitForText(By.id("nodes"), " ms");
                assertThat(browser.findElement(By.id("busiest-shards")).getText())
                        .isNotBlank();
                assertThat(browser.findElement(By.id("nodes"))
                                .getText()
                                .lines()
                                .toList()
                                .get(1))
                        .matches("1 up \\d+ [\\d.,]*[1-9].*");
            } finally {
                isRunning.set(false);
            }
            client.get();
        }
    }

    @Test
    void shopShowsEachPurchaseOnTheNextPage() throws IOException {
        Process shop = startShop();
        try {
            browser.get(shop.inputReader().readLine());
            int orderCount = Integer.parseInt(
                    browser.findElement(By.tagName("h2")).getText().replaceAll("\\D", ""));
            for (int purchase = 1; purchase <= 5; purchase++) {
                browser.findElement(By.tagName("button")).click();
                waitForText(By.tagName("h2"), "Your " + (orderCount + purchase) + " orders");
                browser.findElement(By.linkText("Back to the shop")).click();
            }
            assertThat(browser.manage().getCookieNamed("token").getValue()).isNotEmpty();
        } finally {
            shop.destroy();
        }
    }

    @Test
    void shopSellsWhileItsFirstNodeIsDown() throws Exception {
        Process shop = startShop();
        try {
            browser.get(shop.inputReader().readLine());
            int oldCount = countOrders();
            cluster.killNode(0);
            browser.findElement(By.tagName("button")).click();

            waitForText(By.tagName("h2"), "Your " + (oldCount + 1) + " orders");
        } finally {
            shop.destroy();
            cluster.startStoppedNodes();
        }
    }

    @Test
    void consoleKeepsTheNodesButShowsNoneAsUpWithoutAMajority() throws Exception {
        openConsole();
        waitForText(By.id("health"), "All views are in step");
        try {
            cluster.sendSignal(1, "KILL");
            cluster.sendSignal(2, "KILL");
            waitForText(By.id("nodes"), "unknown");

            // This spans the answer to a request that began before the kills, and the refused login of the next one.
            for (int sample = 0; sample < 50; sample++) {
                assertThat(browser.findElement(By.id("nodes")).getText().lines())
                        .hasSize(3)
                        .allMatch(row -> row.contains("unknown"));
                Thread.sleep(500);
            }
        } finally {
            cluster.startStoppedNodes();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"prometheus-alerts.yml", "grafana-dashboard.json"})
    void servesDescribedMetricsThatMonitoringFilesName(String file) throws IOException {
        assertThatThrownBy(() -> cluster.execute("SELECT 1 / 0")).isInstanceOf(SQLException.class);
        String served = Resources.toString(URI.create(httpUrl + "/metrics").toURL(), UTF_8);
        assertThat(served.lines()).as("metrics without help text").noneMatch(line -> line.matches("# HELP \\w+ *"));
        List<String> names = Pattern.compile("(lockstep|disk|jvm|process)_\\w+")
                .matcher(
                        Files.readString(Commands.PROJECT_ROOT.resolve("deploy").resolve(file)))
                .results()
                .map(MatchResult::group)
                .toList();
        assertThat(served).contains(names);
    }
}
