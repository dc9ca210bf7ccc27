package io.lockstep.testing.nestmarket;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.Resources;
import io.lockstep.testing.process.Commands;
import io.lockstep.testing.process.TestCluster;
import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.openqa.selenium.By;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.support.ui.ExpectedConditions;
import org.openqa.selenium.support.ui.WebDriverWait;

/** Drives the console and the example shop in Chromium, and checks the monitoring files against real metrics. */
class BrowserIT {
    @AutoClose
    private static TestCluster cluster;

    @AutoClose("quit")
    private static ChromeDriver browser;

    private static String httpUrl;

    @BeforeAll
    static void startClusterAndBrowser() throws IOException {
        cluster = TestCluster.start();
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
    void shopShowsEachPurchaseOnTheNextPage(@TempDir Path directory) throws IOException {
        for (String name : List.of("package.json", "package-lock.json", "shop.mjs")) {
            Files.copy(Commands.PROJECT_ROOT.resolve("examples/web-shop").resolve(name), directory.resolve(name));
        }
        Commands.run("npm", "ci", "--ignore-scripts", "--no-audit", "--prefix", directory.toString())
                .requireSuccess();
        ProcessBuilder builder =
                new ProcessBuilder("node", directory.resolve("shop.mjs").toString()).redirectErrorStream(true);
        builder.environment().putAll(Map.of("DATABASE_URL", cluster.getUrl(0), "PORT", "0"));
        Process shop = builder.start();
        try {
            browser.get(shop.inputReader().readLine());
            int orderCount = Integer.parseInt(
                    browser.findElement(By.tagName("h2")).getText().replaceAll("\\D", ""));
            for (int purchase = 1; purchase <= 5; purchase++) {
                browser.findElement(By.tagName("button")).click();
                waitForText(By.tagName("h2"), "Your " + (orderCount + purchase) + " orders");
            }
            assertThat(browser.manage().getCookieNamed("token").getValue()).isNotEmpty();
        } finally {
            shop.destroy();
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

    private static void signIn(String password) {
        browser.findElement(By.name("password")).clear();
        browser.findElement(By.name("password")).sendKeys(password + "\n");
    }

    private static void waitForText(By locator, String text) {
        new WebDriverWait(browser, Duration.ofMinutes(2))
                .until(ExpectedConditions.textToBePresentInElementLocated(locator, text));
    }
}
