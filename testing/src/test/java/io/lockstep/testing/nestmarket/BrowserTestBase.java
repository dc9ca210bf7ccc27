package io.lockstep.testing.nestmarket;

import io.lockstep.testing.process.Commands;
import io.lockstep.testing.process.TestCluster;
import io.lockstep.testing.session.SqlSession;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.TestInstance;
import org.openqa.selenium.By;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.support.ui.ExpectedConditions;
import org.openqa.selenium.support.ui.WebDriverWait;

/** Gives a test class Chromium, and a cluster with a small marketplace for the console and the example shop. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class BrowserTestBase {
    @AutoClose
    TestCluster cluster;

    @AutoClose("quit")
    ChromeDriver browser;

    String httpUrl;

    private final int nodeCount;

    BrowserTestBase(int nodeCount) {
        this.nodeCount = nodeCount;
    }

    @BeforeAll
    void startClusterAndBrowser() throws IOException {
        cluster = TestCluster.start("--nodes", Integer.toString(nodeCount));
        Commands.runLockstep("bench", "load", "--url", cluster.getUrl(0), "--customers=40", "--best-seller-orders=0")
                .requireSuccess();
        Commands.runLockstep("verify", "--url", cluster.getUrl(0)).requireSuccess();
        httpUrl = "http://127.0.0.1:" + cluster.getStatus().get(0).get("http_port");
        ChromeOptions options = new ChromeOptions()
                .addArguments(
                        "--headless",
                        "--window-size=1300,1000",
                        "--disable-gpu",
                        "--disable-background-networking",
                        "--disable-component-update",
                        "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1");
        if (System.getProperty("user.name").equals("root")) {
            options.addArguments("--no-sandbox");
        }
        File driver = new File(Commands.run("sh", "-c", "command -v chromedriver")
                .requireSuccess()
                .strip());
        browser = new ChromeDriver(
                new ChromeDriverService.Builder().usingDriverExecutable(driver).build(), options);
    }

    void openConsole() {
        browser.get(httpUrl);
        signIn(cluster.getPassword());
    }

    void signIn(String password) {
        browser.findElement(By.name("password")).clear();
        browser.findElement(By.name("password")).sendKeys(password + "\n");
    }

    void waitForText(By locator, String text) {
        new WebDriverWait(browser, Duration.ofMinutes(2))
                .until(ExpectedConditions.textToBePresentInElementLocated(locator, text));
    }

    /** Counts the orders of the shop's customer. */
    int countOrders() throws SQLException {
        try (SqlSession session = new SqlSession(cluster.connect(nodeCount - 1))) {
            return Integer.parseInt(session.query("SELECT count(*) FROM orders WHERE customer_id = 1"));
        }
    }

    /** The first line that the process prints is its URL. */
    Process startShop() throws IOException {
        Path script = Commands.PROJECT_ROOT.resolve("examples/web-shop/shop.mjs");
        ProcessBuilder builder = new ProcessBuilder("node", script.toString()).redirectErrorStream(true);
        String url = cluster.getUrl(IntStream.range(0, nodeCount).toArray());
        builder.environment().putAll(Map.of("DATABASE_URL", url, "PORT", "0"));
        return builder.start();
    }
}
