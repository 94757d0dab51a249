package io.domicile.server.limits;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslHandler;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.List;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.Test;

class ConnectionLimitTest {
    private final ConnectionLimit limit = new ConnectionLimit("connections", 3);
    private final List<EmbeddedChannel> channels = new ArrayList<>();

    @Test
    void shedsConnectionsDownToAQuarterOfTheLimit() throws NoSuchAlgorithmException {
        addChannel("a");
        addChannel("a");
        addChannel("a").markUsed();

        limit.shedConnections(0);
        assertThat(listOpenStates()).containsOnly(true);
        limit.shedConnections(3);
        assertThat(listOpenStates()).containsExactly(false, false, true);
    }

    @Test
    void evictsTheLeastRecentlyUsedConnectionOfTheLargestOwner() throws NoSuchAlgorithmException {
        addChannel("a");
        ConnectionLimit.Entry used = addChannel("b");
        addChannel("b");
        used.markUsed();

        addChannel("c");

        assertThat(listOpenStates()).containsExactly(true, true, false, true);
    }

    @Test
    void countsNoClosedOrRemovedConnection() throws NoSuchAlgorithmException {
        addChannel("a");
        addChannel("a");
        addChannel("a");
        limit.removeChannel(channels.get(1));
        channels.get(2).pipeline().context(SslHandler.class).close();

        addChannel("a");
        addChannel("a");

        assertThat(listOpenStates()).containsExactly(true, true, false, true, true);
    }

    private ConnectionLimit.Entry addChannel(String owner) throws NoSuchAlgorithmException {
        channels.add(new EmbeddedChannel(new SslHandler(SSLContext.getDefault().createSSLEngine())));
        return limit.addChannel(channels.getLast(), owner);
    }

    private List<Boolean> listOpenStates() {
        channels.forEach(EmbeddedChannel::runPendingTasks);
        return channels.stream().map(EmbeddedChannel::isOpen).toList();
    }
}
