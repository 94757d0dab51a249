package io.domicile.server;

import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** Forwards loopback ports over one emulated link, whose bandwidth all connections share in each direction. */
final class ThrottlingProxy implements AutoCloseable {
    private static final int PACKET_BYTES = 8 << 10;

    /** The short queue keeps the link busy despite the timer's latency. */
    private static final long QUEUE_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    /** An empty packet ends its stream. */
    private record Packet(byte[] bytes, long arrivalNanos) {}

    /** A thread's work, which ends with the proxy or with either socket. */
    private interface Task {
        void run() throws IOException, InterruptedException;
    }

    private final double nanosPerByte;
    private final long delayNanos;
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private final List<ServerSocket> listeners = new CopyOnWriteArrayList<>();
    private final AtomicLong forwardIdleNanos = new AtomicLong(System.nanoTime());
    private final AtomicLong backwardIdleNanos = new AtomicLong(System.nanoTime());
    private final AtomicLong forwardedByteCount = new AtomicLong();

    ThrottlingProxy(double megabitsPerSecond, Duration roundTrip) {
        nanosPerByte = Byte.SIZE * 1_000 / megabitsPerSecond;
        delayNanos = roundTrip.toNanos() / 2;
    }

    /** Returns a new port that leads to {@code targetPort}. */
    int addRoute(int targetPort) throws IOException {
        InetAddress host = InetAddress.getByName(RunningCluster.HOST);
        ServerSocket listener = new ServerSocket(0, 0, host);
        listeners.add(listener);
        startTask(() -> {
            while (!listener.isClosed()) {
                Socket initiator = listener.accept();
                startTask(() -> {
                    try (initiator;
                            Socket target = new Socket(host, targetPort)) {
                        startTask(() -> forwardStream(target, initiator, backwardIdleNanos));
                        forwardStream(initiator, target, forwardIdleNanos);
                    }
                });
            }
        });
        return listener.getLocalPort();
    }

    long getForwardedByteCount() {
        return forwardedByteCount.get();
    }

    @Override
    public void close() throws IOException {
        threads.shutdownNow();
        for (ServerSocket listener : listeners) {
            listener.close();
        }
    }

    private void forwardStream(Socket from, Socket to, AtomicLong idleNanos) throws IOException, InterruptedException {
        BlockingQueue<Packet> packets = new LinkedBlockingQueue<>();
        startTask(() -> readPackets(from, packets, idleNanos));
        try (to) {
            to.setTcpNoDelay(true);
            for (Packet packet = packets.take(); packet.bytes().length > 0; packet = packets.take()) {
                TimeUnit.NANOSECONDS.sleep(packet.arrivalNanos() - System.nanoTime());
                to.getOutputStream().write(packet.bytes());
                forwardedByteCount.addAndGet(packet.bytes().length);
            }
        }
    }

    /** Reads no faster than the link transmits, so the rest waits in the sender's socket. */
    private void readPackets(Socket from, BlockingQueue<Packet> packets, AtomicLong idleNanos)
            throws IOException, InterruptedException {
        byte[] buffer = new byte[PACKET_BYTES];
        try (InputStream input = from.getInputStream()) {
            for (int length = input.read(buffer); length > 0; length = input.read(buffer)) {
                long transmissionNanos = (long) (length * nanosPerByte);
                long sentNanos = idleNanos.updateAndGet(idle -> Math.max(idle, System.nanoTime()) + transmissionNanos);
                packets.add(new Packet(Arrays.copyOf(buffer, length), sentNanos + delayNanos));
                TimeUnit.NANOSECONDS.sleep(sentNanos - System.nanoTime() - QUEUE_NANOS);
            }
        } finally {
            packets.add(new Packet(new byte[0], 0));
        }
    }

    private void startTask(Task task) {
        threads.submit(() -> {
            task.run();
            return null;
        });
    }
}
