package io.lockstep.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.io.Resources;
import io.lockstep.server.http.HttpListener.Request;
import io.lockstep.server.http.HttpListener.Response;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Map;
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

    private record Asset(String resourceName, String contentType) {}

    private HttpService() {}

    public static void start(
            InetSocketAddress httpAddress,
            InetSocketAddress sqlAddress,
            @Nullable SSLContext tls,
            BooleanSupplier readiness,
            PrometheusMeterRegistry metrics)
            throws IOException {
        ConsoleStatusHandler status = new ConsoleStatusHandler(sqlAddress);
        new HttpListener(tls, request -> switch (request.path()) {
                    case "/metrics", "/metrics/" -> new Response(200, "text/plain; version=0.0.4", metrics.scrape());
                    case "/health/live", "/health/live/" -> Response.ofText(200, "live\n");
                    case "/health/ready", "/health/ready/" ->
                        readiness.getAsBoolean() ? Response.ofText(200, "up\n") : Response.ofText(503, "recovering\n");
                    default -> serveConsole(request, status);
                })
                .listen(httpAddress);
    }

    private static Response serveConsole(Request request, ConsoleStatusHandler status) throws IOException {
        if (!request.isConfidential()) {
            return Response.ofText(403, "Beyond loopback, the console needs --tls-certificate.\n");
        }
        if (request.path().equals("/api/status")) {
            return status.handleRequest(request);
        }
        Asset asset = ASSETS.get(request.path());
        return asset == null
                ? Response.ofText(404, "not found\n")
                : new Response(
                        200,
                        asset.contentType(),
                        Resources.toString(Resources.getResource(asset.resourceName()), UTF_8));
    }
}
