package io.domicile.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.protocol.Role;
import io.domicile.protocol.wire.ConnectionKind;
import io.domicile.protocol.wire.Hello;
import org.junit.jupiter.api.Test;

class StartupGateTest {
    private static final Hello CLIENT_HELLO = Hello.newBuilder()
            .setKind(ConnectionKind.CONNECTION_KIND_CLIENT)
            .setPartitionCount(6)
            .build();

    private long nowNanos;
    private boolean isCaughtUp;
    private int activationCount;
    private final StartupGate gate = new StartupGate(() -> nowNanos, () -> isCaughtUp);

    @Test
    void delaysClientsOnlyUntilFirstCatchUp() {
        admit(CLIENT_HELLO, Role.APP);
        admit(CLIENT_HELLO, Role.NODE);
        gate.tick();
        assertThat(activationCount).isZero();

        isCaughtUp = true;
        gate.tick();
        assertThat(activationCount).isEqualTo(2);

        isCaughtUp = false;
        gate.tick();
        admit(CLIENT_HELLO, Role.APP);
        assertThat(activationCount).isEqualTo(3);
    }

    @Test
    void admitsClientsAfterMaxDelay() {
        admit(CLIENT_HELLO, Role.APP);
        nowNanos = StartupGate.MAX_DELAY_NANOS;
        gate.tick();

        assertThat(activationCount).isOne();
    }

    @Test
    void neverDelaysLinksOperatorsOrTopologyQueries() {
        admit(
                CLIENT_HELLO.toBuilder()
                        .setKind(ConnectionKind.CONNECTION_KIND_BORDER)
                        .build(),
                Role.NODE);
        admit(CLIENT_HELLO, Role.ADMIN);
        admit(CLIENT_HELLO.toBuilder().clearPartitionCount().build(), Role.APP);

        assertThat(activationCount).isEqualTo(3);
    }

    @Test
    void admitsHandshakesBeyondLimitAtOnce() {
        for (int count = 0; count <= StartupGate.MAX_WAITING_HANDSHAKES; count++) {
            admit(CLIENT_HELLO, Role.APP);
        }

        assertThat(activationCount).isOne();
    }

    private void admit(Hello hello, Role role) {
        gate.admit(hello, role, () -> activationCount++);
    }
}
