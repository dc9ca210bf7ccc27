package io.lockstep.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.io.Resources;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.net.BindException;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.function.BooleanSupplier;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import org.webjars.WebJarVersionLocator;

/** The HTTP endpoints of a node. They run on their own threads, so they answer even when a loop is busy. */
public final class HttpService {
    private static final String CHART_LIBRARY = requireNonNull(new WebJarVersionLocator().fullPath("uplot", "dist/"));
    private static final Map<String, Asset> ASSETS = Map.of(
            "/", new Asset("console/index.html", "text/html"),
            "/console.js", new Asset("console/console.js", "text/javascript"),
            "/console.css", new Asset("console/console.css", "text/css"),
            "/uplot.js", new Asset(CHART_LIBRARY + "uPlot.iife.min.js", "text/javascript"),
            "/uplot.css", new Asset(CHART_LIBRARY + "uPlot.min.css", "text/css"));

    /** Bounds the file descriptors that unauthenticated clients can take, and for how long. */
    private static final Map<String, String> SERVER_LIMITS = Map.of(
            "jdk.httpserver.maxConnections", "64",
            "sun.net.httpserver.maxIdleConnections", "32",
            "sun.net.httpserver.maxReqTime", "10",
            "sun.net.httpserver.maxRspTime", "60");

    private record Asset(String resourceName, String contentType) {}

    private HttpService() {}

    public static void start(
            InetSocketAddress httpAddress,
            InetSocketAddress sqlAddress,
            @Nullable SSLContext tls,
            BooleanSupplier readiness,
            PrometheusMeterRegistry metrics)
            throws IOException {
        SERVER_LIMITS.forEach(System.getProperties()::putIfAbsent);
        HttpServer server = createServer(httpAddress, tls);
        server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
        server.createContext(
                "/metrics", exchange -> respond(exchange, 200, "text/plain; version=0.0.4", metrics.scrape()));
        server.createContext("/health/live", exchange -> respond(exchange, 200, "text/plain", "live\n"));
        server.createContext("/health/ready", exchange -> {
            boolean isReady = readiness.getAsBoolean();
            respond(exchange, isReady ? 200 : 503, "text/plain", isReady ? "up\n" : "recovering\n");
        });
        HttpHandler status = new ConsoleStatusHandler(sqlAddress, metrics);
        server.createContext("/", exchange -> serveConsole(exchange, status));
        server.start();
    }

    static void respond(HttpExchange exchange, int status, String contentType, String body) throws IOException {
        try (exchange) {
            byte[] bytes = body.getBytes(UTF_8);
            exchange.getResponseHeaders().set("Content-Type", contentType + "; charset=utf-8");
            exchange.getResponseHeaders().set("Content-Security-Policy", "default-src 'self'; frame-ancestors 'none'");
            exchange.getResponseHeaders().set("Cache-Control", "no-store");
            exchange.sendResponseHeaders(status, bytes.length);
            exchange.getResponseBody().write(bytes);
        }
    }

    private static void serveConsole(HttpExchange exchange, HttpHandler status) throws IOException {
        String path = exchange.getRequestURI().getPath();
        Asset asset = ASSETS.get(path);
        if (!ConsoleStatusHandler.isConfidential(exchange)) {
            respond(exchange, 403, "text/plain", "Beyond loopback, the console needs --tls-certificate.\n");
        } else if (path.equals("/api/status")) {
            status.handle(exchange);
        } else if (asset != null) {
            respond(
                    exchange,
                    200,
                    asset.contentType(),
                    Resources.toString(Resources.getResource(asset.resourceName()), UTF_8));
        } else {
            respond(exchange, 404, "text/plain", "not found\n");
        }
    }

    private static HttpServer createServer(InetSocketAddress address, @Nullable SSLContext tls) throws IOException {
        try {
            if (tls == null) {
                return HttpServer.create(address, 0);
            }
            HttpsServer server = HttpsServer.create(address, 0);
            server.setHttpsConfigurator(new HttpsConfigurator(tls));
            return server;
        } catch (BindException e) {
            throw new IOException("cannot listen on " + address + ": " + e.getMessage(), e);
        }
    }
}
