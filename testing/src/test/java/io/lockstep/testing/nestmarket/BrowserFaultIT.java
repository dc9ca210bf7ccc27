package io.lockstep.testing.nestmarket;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Stopwatch;
import io.lockstep.testing.KnownBug;
import io.lockstep.testing.session.SqlSession;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.By;

/** What the console and the example shop do when a node, a view or a visitor misbehaves. */
class BrowserFaultIT extends BrowserTestBase {
    private static final String HEALTHY = "All views are in step";
    private static final By HEALTH = By.id("health");
    private static final String DEFINE_SUBMIT = "const form = document.forms[0]; const submitForm = () =>"
            + " fetch(form.action, {method: 'POST', body: new URLSearchParams(new FormData(form))});";

    @RegisterExtension
    final KnownBug knownBug = new KnownBug();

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
    void shopOrdersOnceIfAFormIsSubmittedTwice(@TempDir Path directory) throws Exception {
        Process shop = startShop(directory);
        try (SqlSession session = new SqlSession(cluster.connect(0))) {
            browser.get(shop.inputReader().readLine());
            String countOrders = "SELECT count(*) FROM orders WHERE customer_id = 1";
            int oldCount = Integer.parseInt(session.query(countOrders));
            browser.executeScript(DEFINE_SUBMIT + "return submitForm().then(submitForm).then(() => null)");
            int addedCount = Integer.parseInt(session.query(countOrders)) - oldCount;

            assertThat(addedCount).isEqualTo(1);
        } finally {
            shop.destroy();
        }
    }

    @Test
    void shopSurvivesTheLossOfItsNodeDuringAPurchase(@TempDir Path directory) throws Exception {
        Process shop = startShop(directory);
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

    private void openConsole() {
        browser.get(httpUrl);
        signIn(cluster.getPassword());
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
