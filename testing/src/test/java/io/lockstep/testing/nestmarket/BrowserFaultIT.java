package io.lockstep.testing.nestmarket;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Stopwatch;
import io.lockstep.testing.session.SqlSession;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.By;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.WindowType;
import org.openqa.selenium.interactions.Actions;

/** What the console and the example shop do when a node, a view or a visitor misbehaves. */
class BrowserFaultIT extends BrowserTestBase {
    private static final String HEALTHY = "All views are in step";
    private static final By HEALTH = By.id("health");
    private static final String DEFINE_SUBMIT = "const form = document.forms[0]; const submitForm = () =>"
            + " fetch(form.action, {method: 'POST', body: new URLSearchParams(new FormData(form))});";

    BrowserFaultIT() {
        super(/* nodeCount= */ 1);
    }

    @BeforeEach
    void createView() throws SQLException {
        cluster.execute(
                "DROP TABLE IF EXISTS divisors CASCADE",
                "CREATE TABLE divisors (k int, n int, PRIMARY KEY (k, n))",
                "INSERT INTO divisors SELECT 1, generate_series(1, 777)",
                "CREATE MATERIALIZED VIEW quotients AS SELECT n FROM divisors WHERE 1000 / n > 0");
    }

    @Test
    void consoleNoticesThatItsNodeIsPaused() throws InterruptedException {
        openConsole();
        waitForText(HEALTH, HEALTHY);
        cluster.sendSignal(0, "STOP");
        String health;
        try {
            health = pollUntilUnhealthy(Duration.ofSeconds(20));
        } finally {
            cluster.sendSignal(0, "CONT");
        }

        assertThat(health).isNotEqualTo(HEALTHY);
        waitForText(HEALTH, HEALTHY);
    }

    @Test
    void consoleReportsAViewWhoseReadsFail() throws InterruptedException {
        openConsole();
        waitForText(HEALTH, HEALTHY);
        assertThatThrownBy(() -> cluster.execute(
                        "SET lockstep.wait_timeout = '2min'", "INSERT INTO divisors VALUES (1, 0)", "TABLE quotients"))
                .hasMessageContaining("division by zero");
        String health = pollUntilUnhealthy(Duration.ofSeconds(15));

        assertThat(health).isNotEqualTo(HEALTHY);
        waitForText(HEALTH, "quotients (an expression fails for some rows)");
    }

    @Test
    void consoleReportsAnErrorOnAJoinedColumn() throws SQLException {
        cluster.execute(
                "CREATE MATERIALIZED VIEW packs AS SELECT o.customer_id, o.order_id, o.quantity / (p.version - p.version) AS n"
                        + " FROM orders o JOIN products p USING (product_id)");
        try {
            assertThatThrownBy(() -> cluster.execute("TABLE packs")).hasMessageContaining("division by zero");
            openConsole();

            waitForText(HEALTH, "packs (an expression fails for some rows)");
            assertThat(findViewRow("packs").findElements(By.cssSelector(".shard.good")))
                    .isEmpty();
        } finally {
            cluster.execute("DROP MATERIALIZED VIEW packs");
        }
    }

    @Test
    void consoleReportsAViewThatCannotBeMaintained() throws SQLException {
        cluster.execute("CREATE MATERIALIZED VIEW longest AS SELECT k, max(repeat('x', n)) FROM divisors GROUP BY k");
        try {
            cluster.execute("INSERT INTO divisors VALUES (2, 30000000)");
            openConsole();

            waitForText(HEALTH, "Views that are not maintained: longest");
            assertThat(findViewRow("longest").getText()).contains("not maintained");
            assertThat(findViewRow("longest").findElements(By.cssSelector(".shard.good")))
                    .isEmpty();
        } finally {
            cluster.execute("DROP MATERIALIZED VIEW longest");
        }
    }

    @Test
    void consoleDrawsNoLatencyWithoutSamples() throws IOException {
        cluster.restart();
        openConsole();
        waitForText(HEALTH, HEALTHY);
        new Actions(browser)
                .moveToElement(browser.findElement(By.cssSelector("#latency .u-over")))
                .perform();

        waitForText(By.cssSelector("#latency .u-series .u-value"), ":");
        assertThat(browser.findElements(By.cssSelector("#latency .u-value"))
                        .getLast()
                        .getText())
                .as("the p99 of writes")
                .doesNotContain("0");
    }

    @Test
    void shopOrdersOnceIfTheSecondClickHitsTheNextPage() throws Exception {
        Process shop = startShop();
        try {
            browser.get(shop.inputReader().readLine());
            int oldCount = countOrders();
            Actions mouse = new Actions(browser);
            mouse.moveToElement(browser.findElement(By.tagName("button")))
                    .click()
                    .perform();
            waitForText(By.tagName("h2"), "Your " + (oldCount + 1) + " orders");
            mouse.click().pause(Duration.ofSeconds(1)).perform();

            assertThat(countOrders()).isEqualTo(oldCount + 1);
        } finally {
            shop.destroy();
        }
    }

    @Test
    void shopPlacesTheOrdersOfTwoTabs() throws Exception {
        Process shop = startShop();
        try {
            String url = shop.inputReader().readLine();
            int oldCount = countOrders();
            browser.get(url);
            String firstTab = browser.getWindowHandle();
            browser.switchTo().newWindow(WindowType.TAB).get(url);
            browser.executeScript(DEFINE_SUBMIT + "return submitForm().then(() => null)");
            browser.close();
            browser.switchTo().window(firstTab);
            browser.executeScript(DEFINE_SUBMIT + "return submitForm().then(() => null)");

            assertThat(countOrders()).isEqualTo(oldCount + 2);
        } finally {
            shop.destroy();
        }
    }

    @Test
    void shopChargesOnlyThePriceThatItShowed() throws Exception {
        Process shop = startShop();
        try {
            browser.get(shop.inputReader().readLine());
            int oldCount = countOrders();
            cluster.execute("UPDATE products SET price_cents = price_cents + 100 WHERE product_id = 1");
            browser.findElement(By.tagName("button")).click();

            waitForText(By.tagName("body"), "The price has changed");
            assertThat(countOrders()).isEqualTo(oldCount);
        } finally {
            shop.destroy();
        }
    }

    @Test
    void droppedViewRaisesNoAlarm() throws Exception {
        openConsole();
        waitForText(HEALTH, HEALTHY);
        cluster.execute("CREATE INDEX by_n ON divisors (n)", "DROP INDEX by_n", "DROP MATERIALIZED VIEW quotients");
        String health = pollUntilUnhealthy(Duration.ofSeconds(10));

        assertThat(health).doesNotContain("live replica", "quotients", "divisors");
    }

    @Test
    void recreatedViewDoesNotShowTheOldAudit() throws SQLException {
        cluster.execute(
                "SELECT lockstep.verify('quotients')",
                "DROP MATERIALIZED VIEW quotients",
                "CREATE MATERIALIZED VIEW quotients AS SELECT n FROM divisors WHERE n = 1");
        openConsole();
        waitForText(By.id("views"), "quotients");
        String row = browser.findElement(By.id("views"))
                .getText()
                .lines()
                .dropWhile(line -> !line.startsWith("quotients"))
                .findFirst()
                .orElseThrow();

        assertThat(row).doesNotContain("777 rows");
    }

    @Test
    void shopOrdersOnceIfAFormIsSubmittedTwice() throws Exception {
        Process shop = startShop();
        try {
            browser.get(shop.inputReader().readLine());
            int oldCount = countOrders();
            browser.executeScript(DEFINE_SUBMIT + "return submitForm().then(submitForm).then(() => null)");

            assertThat(countOrders()).isEqualTo(oldCount + 1);
        } finally {
            shop.destroy();
        }
    }

    @Test
    void shopSurvivesTheLossOfItsNodeDuringAPurchase() throws Exception {
        Process shop = startShop();
        try (SqlSession blocker = new SqlSession(cluster.connect(0))) {
            browser.get(shop.inputReader().readLine());
            blocker.execute("BEGIN", "SELECT 1 FROM customers WHERE customer_id = 1 FOR UPDATE");
            browser.executeScript(DEFINE_SUBMIT + "submitForm()");
            blocker.execute("SELECT pg_sleep(1)");
            cluster.killNode(0);
            cluster.startStoppedNodes();
            String exitOutput = shop.isAlive() ? null : shop.inputReader().readAllAsString();

            assertThat(exitOutput).isNull();
        } finally {
            shop.destroy();
        }
    }

    /** Returns a copy of the row, which the console replaces on each poll. */
    private WebElement findViewRow(String viewName) {
        return (WebElement) browser.executeScript(
                "const row = [...document.querySelectorAll('#views tr')].find(tr => tr.cells[0].textContent === arguments[0]);"
                        + " return document.body.appendChild(row.cloneNode(true));",
                viewName);
    }

    /** Returns the console's summary once it reports a problem, or after {@code timeout}. */
    private String pollUntilUnhealthy(Duration timeout) throws InterruptedException {
        Stopwatch stopwatch = Stopwatch.createStarted();
        String health;
        do {
            Thread.sleep(200);
            health = browser.findElement(HEALTH).getText();
        } while (health.equals(HEALTHY) && stopwatch.elapsed().compareTo(timeout) < 0);
        return health;
    }
}
