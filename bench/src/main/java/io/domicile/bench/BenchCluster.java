package io.domicile.bench;

import io.domicile.client.DomicileClient;
import io.domicile.client.Move;
import io.domicile.protocol.Role;
import io.domicile.protocol.Topology;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/** The running cluster under test. Several threads call it. */
public interface BenchCluster {
    Topology getTopology();

    /** Returns a new client with the certificate of {@code region} and {@code role}. The caller closes it. */
    DomicileClient openClient(String region, Role role, EventLoopGroup loops) throws IOException;

    /** Returns the number of cores that this process and the local nodes may use together. */
    int countCores() throws IOException;

    /** Returns whether no node may use the cores of this process. */
    default boolean hasSeparateCores() throws IOException {
        return false;
    }

    /** Gives the first {@code byteCount} bytes of this process's heap huge pages, as a node does. It may take seconds per GiB. */
    default void populateGeneratorHeap(long byteCount) {}

    /** Lets the calling thread preempt the compiler and the collector when it wakes up, as a node's loop does. */
    default void tuneGeneratorThread() {}

    boolean canInjectFaults();

    /** Returns whether the operator applies each step at its time, and {@link #injectFault} has no effect. */
    default boolean hasExternalFaults() {
        return false;
    }

    /** Applies {@code action} to a node, a region or a jurisdiction, and returns once it has taken effect. */
    void injectFault(FaultAction action, String target) throws IOException, InterruptedException;

    /** Returns why the receipt of a {@code done} move does not prove that move out of jurisdiction {@code source}. */
    Optional<String> findReceiptError(Move move, String source) throws IOException;

    /** Returns the nodes that run on this machine. It is called about once a second. */
    List<LocalNode> listLocalNodes() throws IOException;
}
