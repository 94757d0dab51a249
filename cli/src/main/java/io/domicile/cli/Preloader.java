package io.domicile.cli;

import io.domicile.protocol.Json;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import io.netty.channel.epoll.Epoll;
import io.netty.handler.ssl.OpenSsl;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Initializes the libraries of a data command on other cores while its arguments are parsed. */
final class Preloader {
    private static final Set<String> DATA_COMMANDS = Set.of("customer", "get", "put", "delete", "scan", "txn");

    private Preloader() {}

    /**
     * Starts one thread per library if {@code arguments} name a data command. The caller waits for the result before it
     * uses a library: two threads that initialize interdependent classes can deadlock.
     */
    @SuppressWarnings("IgnoredPureGetter") // Only the initialization of classes matters.
    static CompletableFuture<Void> preloadLibraries(String[] arguments) {
        if (arguments.length == 0 || !DATA_COMMANDS.contains(arguments[0])) {
            return CompletableFuture.allOf();
        }
        return CompletableFuture.allOf(Stream.<Runnable>of(
                        () -> {
                            OpenSsl.isAvailable();
                            Epoll.isAvailable();
                        },
                        () -> Json.createMapper().readerFor(Topology.class),
                        () -> List.of(Request.getDefaultInstance(), Response.getDefaultInstance())
                                .forEach(message -> message.toByteArray()))
                .map(task -> CompletableFuture.runAsync(task, command -> new Thread(command, "preloader").start()))
                .toArray(CompletableFuture<?>[]::new));
    }
}
