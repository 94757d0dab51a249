package io.domicile.cli.viewer;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.domicile.cli.connection.Router;
import io.domicile.cli.console.CommandException;
import io.domicile.cli.console.Problems;
import io.domicile.server.console.ConsoleSite;
import io.domicile.server.console.ConsoleSite.Resource;
import io.domicile.server.json.StrictJson;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/**
 * Serves the console with the operator's credentials. Other users of the machine and other web pages can reach a
 * loopback port too, so every path starts with a random token.
 */
public final class ConsoleViewer implements AutoCloseable {
    private static final String HOST = "127.0.0.1";
    private static final int TOKEN_BYTES = 16;

    private final ConsoleSite site;
    private final HttpServer server;
    private final String pathPrefix;

    /** Listens on {@code port}, or on a free port if it is 0. {@code router} needs role operator. */
    public ConsoleViewer(Router router, int port) throws IOException {
        byte[] token = new byte[TOKEN_BYTES];
        new SecureRandom().nextBytes(token);
        pathPrefix = "/" + HexFormat.of().formatHex(token) + "/";
        site = new ConsoleSite(router.listSelectedJurisdictions(), new RemoteSource(router));
        server = HttpServer.create(new InetSocketAddress(HOST, port), 0, "/", this::handleExchange);
        server.setExecutor(Thread::startVirtualThread);
        server.start();
    }

    /** Returns the URL of the page, which includes the token. */
    public String getUrl() {
        return "http://" + HOST + ":" + server.getAddress().getPort() + pathPrefix;
    }

    @Override
    public void close() {
        server.stop(0);
    }

    private void handleExchange(HttpExchange exchange) throws IOException {
        try (exchange) {
            ConsoleSite.HEADERS.forEach(exchange.getResponseHeaders()::set);
            String path = Objects.toString(exchange.getRequestURI().getRawPath(), "");
            String prefix = path.substring(0, Math.min(path.length(), pathPrefix.length()));
            if (!MessageDigest.isEqual(pathPrefix.getBytes(UTF_8), prefix.getBytes(UTF_8))) {
                sendError(
                        exchange,
                        HttpURLConnection.HTTP_FORBIDDEN,
                        "the path does not start with the token; open the URL that the running 'domicile console' has printed");
            } else if (!exchange.getRequestMethod().equals("GET")) {
                exchange.getResponseHeaders().set("Allow", "GET");
                exchange.sendResponseHeaders(HttpURLConnection.HTTP_BAD_METHOD, -1);
            } else {
                sendResource(exchange, path.substring(prefix.length()));
            }
        }
    }

    private void sendResource(HttpExchange exchange, String name) throws IOException {
        try {
            Resource resource =
                    site.findResource(name).map(CompletableFuture::join).orElse(null);
            if (resource == null) {
                sendError(exchange, HttpURLConnection.HTTP_NOT_FOUND, "the path is unknown");
            } else {
                sendResponse(exchange, HttpURLConnection.HTTP_OK, resource);
            }
        } catch (CommandException | IllegalArgumentException e) {
            sendResponse(
                    exchange,
                    HttpURLConnection.HTTP_BAD_GATEWAY,
                    new Resource("application/problem+json", StrictJson.encode(Problems.create(e))));
        }
    }

    private static void sendError(HttpExchange exchange, int status, String message) throws IOException {
        sendResponse(exchange, status, new Resource("text/plain; charset=utf-8", (message + "\n").getBytes(UTF_8)));
    }

    private static void sendResponse(HttpExchange exchange, int status, Resource resource) throws IOException {
        exchange.getResponseHeaders().set("Content-Type", resource.contentType());
        exchange.sendResponseHeaders(status, resource.body().length);
        exchange.getResponseBody().write(resource.body());
    }
}
