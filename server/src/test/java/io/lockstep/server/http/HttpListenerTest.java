package io.lockstep.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.server.http.HttpListener.Response;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class HttpListenerTest {
    private final CompletableFuture<Boolean> slowRequestStart = new CompletableFuture<>();
    private final CompletableFuture<Response> slowResponse = new CompletableFuture<>();
    private final HttpListener listener = new HttpListener(null, request -> {
        if (!request.path().equals("/slow")) {
            return Response.ofText(200, request.path());
        }
        slowRequestStart.complete(true);
        return slowResponse.join();
    });
    private final List<Socket> sockets = new ArrayList<>();
    private final InetSocketAddress address;

    HttpListenerTest() throws IOException {
        address = listener.listen(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
    }

    @AfterEach
    void closeSockets() throws IOException {
        for (Socket socket : sockets) {
            socket.close();
        }
        listener.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "GET / HTTP/1.1\r\nHost: a"})
    void idleConnectionsReplaceOnlyEachOther(String sentText) throws IOException {
        Socket slowClient = sendText("GET /slow HTTP/1.1\r\n\r\n");
        slowRequestStart.join();
        Socket oldestIdleClient = sendText("");
        for (int index = 0; index < 2 * HttpListener.MAX_CONNECTION_COUNT; index++) {
            sendText(sentText);
        }

        assertThat(readResponse(sendText("GET /live?a=1 HTTP/1.1\r\n\r\n")))
                .startsWith("HTTP/1.1 200")
                .endsWith("\r\n\r\n/live");
        assertThat(readResponse(oldestIdleClient)).isEmpty();
        slowResponse.complete(Response.ofText(200, "done"));
        assertThat(readResponse(slowClient)).endsWith("done");
    }

    @Test
    void answersAClientThatHasClosedItsOutput() throws IOException {
        Socket client = sendText("GET /slow HTTP/1.1\r\n\r\n");
        client.shutdownOutput();
        slowRequestStart.join();
        Socket clientWithoutRequest = sendText("");
        clientWithoutRequest.shutdownOutput();

        assertThat(readResponse(clientWithoutRequest)).isEmpty();
        slowResponse.complete(Response.ofText(200, "done"));
        assertThat(readResponse(client)).endsWith("done");
    }

    @Test
    void headRequestGetsNoBody() throws IOException {
        assertThat(readResponse(sendText("HEAD /live HTTP/1.1\r\n\r\n")))
                .startsWith("HTTP/1.1 200")
                .endsWith("\r\n\r\n");
    }

    @ParameterizedTest
    @ValueSource(strings = {"hello\r\n\r\n", "GET /%zz HTTP/1.1\r\n\r\n"})
    void refusesMalformedRequest(String request) throws IOException {
        assertThat(readResponse(sendText(request))).startsWith("HTTP/1.1 400");
    }

    private Socket sendText(String text) throws IOException {
        Socket socket = new Socket(address.getAddress(), address.getPort());
        sockets.add(socket);
        socket.getOutputStream().write(text.getBytes(UTF_8));
        return socket;
    }

    private static String readResponse(Socket socket) throws IOException {
        return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
}
