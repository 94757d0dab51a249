package io.domicile.cli.local;

import io.domicile.cli.console.CommandException;
import io.domicile.protocol.Topology;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** Finds and checks the loopback ports of a local cluster. */
final class Ports {
    private static final int MIN_RANDOM_PORT = 10_000;

    /** Linux assigns the ports from 32768 up to outgoing connections, which would take them from a stopped node. */
    private static final int MAX_RANDOM_PORT = 32_767;

    private static final int MAX_ATTEMPTS = 100;
    private static final int CONNECT_TIMEOUT_MILLIS = 1_000;

    private Ports() {}

    /** Returns the first of {@code portCount} consecutive ports that are free now. */
    static int findFreeRange(int portCount) {
        for (int attempt = 0; attempt < MAX_ATTEMPTS; attempt++) {
            int basePort = ThreadLocalRandom.current().nextInt(MIN_RANDOM_PORT, MAX_RANDOM_PORT - portCount);
            if (IntStream.range(basePort, basePort + portCount).allMatch(Ports::isFree)) {
                return basePort;
            }
        }
        throw new CommandException(
                CommandException.UNAVAILABLE,
                "found no %d consecutive free ports from %d to %d"
                        .formatted(portCount, MIN_RANDOM_PORT, MAX_RANDOM_PORT));
    }

    /** Fails with {@code advice} if another process listens on a port of {@code nodes}. */
    static void requireFree(List<Topology.Node> nodes, String advice) {
        for (Topology.Node node : nodes) {
            for (int port : listPorts(node)) {
                if (!isFree(port)) {
                    throw new CommandException(
                            CommandException.UNAVAILABLE,
                            "port %d of node %s is already in use; %s".formatted(port, node.name(), advice));
                }
            }
        }
    }

    /** Returns whether all ports of {@code node} accept connections. Binding them to find out could fail its start. */
    static boolean isListening(Topology.Node node) {
        for (int port : listPorts(node)) {
            try (Socket socket = new Socket()) {
                socket.connect(new InetSocketAddress(LocalTopology.HOST, port), CONNECT_TIMEOUT_MILLIS);
            } catch (IOException notListening) {
                return false;
            }
        }
        return true;
    }

    private static List<Integer> listPorts(Topology.Node node) {
        return List.of(node.httpPort(), node.port(), node.borderPort());
    }

    private static boolean isFree(int port) {
        try (ServerSocket socket = new ServerSocket()) {
            socket.setReuseAddress(true);
            socket.bind(new InetSocketAddress(LocalTopology.HOST, port));
            return true;
        } catch (IOException portInUse) {
            return false;
        }
    }
}
