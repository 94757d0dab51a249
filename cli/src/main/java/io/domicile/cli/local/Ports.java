package io.domicile.cli.local;

import io.domicile.cli.console.CommandException;
import io.domicile.protocol.Topology;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** Finds and checks the loopback ports of a local cluster. */
final class Ports {
    static final int PORT_LIMIT = 65_536;

    private static final int MIN_RANDOM_PORT = 2_048;

    /** Linux assigns this range to outgoing connections, which would take the ports of a stopped node. */
    private static final Path EPHEMERAL_RANGE_FILE = Path.of("/proc/sys/net/ipv4/ip_local_port_range");

    private static final int MAX_ATTEMPTS = 100;
    private static final int CONNECT_TIMEOUT_MILLIS = 1_000;

    /** The unit of reservation. The ports that a cluster leaves unused in its last block serve nodes added later. */
    private static final int PORTS_PER_BLOCK = 64;

    /** A UDP socket on the first port of a block locks it against other processes, and leaves the TCP port free. */
    private static final List<DatagramSocket> BLOCK_LOCKS = new ArrayList<>();

    private Ports() {}

    /**
     * Returns the first of {@code portCount} consecutive ports that are free now. Until this process exits, no other
     * call in any process returns one of them, even while their nodes are down.
     */
    static synchronized int reserveRange(int portCount) {
        int firstEphemeralPort = readFirstEphemeralPort();
        // A range that leaves no room below it covers nearly every port, so any choice is as good.
        int maxPort = firstEphemeralPort > 2 * MIN_RANDOM_PORT + portCount ? firstEphemeralPort : Short.MAX_VALUE;
        for (int attempt = 0; attempt < MAX_ATTEMPTS; attempt++) {
            int randomPort = ThreadLocalRandom.current().nextInt(MIN_RANDOM_PORT, maxPort - portCount);
            int basePort = randomPort - randomPort % PORTS_PER_BLOCK;
            if (IntStream.range(basePort, basePort + portCount)
                    .allMatch(port -> (port % PORTS_PER_BLOCK != 0 || tryLockBlock(port)) && isFree(port))) {
                return basePort;
            }
        }
        throw new CommandException(
                CommandException.UNAVAILABLE,
                "found no %d consecutive free ports from %d to %d".formatted(portCount, MIN_RANDOM_PORT, maxPort));
    }

    /** Returns the first of the lowest {@code portCount} consecutive ports from {@code minPort} up that are free now. */
    static int findNextFreeRange(int minPort, int portCount) {
        return IntStream.rangeClosed(minPort, PORT_LIMIT - portCount)
                .filter(basePort ->
                        IntStream.range(basePort, basePort + portCount).allMatch(Ports::isFree))
                .findFirst()
                .orElseThrow(() -> new CommandException(
                        CommandException.UNAVAILABLE,
                        "found no %d consecutive free ports from %d up".formatted(portCount, minPort)));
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

    /**
     * Returns whether all ports of {@code node} accept connections. Binding them to find out could fail its start.
     *
     * @param hasBorder false in a cluster of one jurisdiction, whose nodes do not bind their border ports
     */
    static boolean isListening(Topology.Node node, boolean hasBorder) {
        return (hasBorder ? listPorts(node) : List.of(node.httpPort(), node.port()))
                .stream().allMatch(port -> isListening(node.host(), port));
    }

    static boolean isListening(int port) {
        return isListening(LocalTopology.HOST, port);
    }

    private static boolean isListening(String host, int port) {
        try (Socket socket = new Socket()) {
            socket.connect(new InetSocketAddress(host, port), CONNECT_TIMEOUT_MILLIS);
            return true;
        } catch (IOException notListening) {
            return false;
        }
    }

    private static List<Integer> listPorts(Topology.Node node) {
        return List.of(node.httpPort(), node.port(), node.borderPort());
    }

    private static boolean tryLockBlock(int firstPort) {
        try {
            BLOCK_LOCKS.add(new DatagramSocket(new InetSocketAddress(LocalTopology.HOST, firstPort)));
            return true;
        } catch (IOException portInUse) {
            return false;
        }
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

    private static int readFirstEphemeralPort() {
        try {
            return Integer.parseInt(
                    Files.readAllLines(EPHEMERAL_RANGE_FILE).getFirst().split("\\s+", -1)[0]);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
