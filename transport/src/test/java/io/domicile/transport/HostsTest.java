package io.domicile.transport;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HostsTest {
    @ParameterizedTest
    @ValueSource(strings = {"127.0.0.1", "::1", "[::1]", "localhost", "db-4.example", "db4.example.", "4.3db"})
    void acceptsAddressOrName(String host) {
        assertThat(Hosts.isValid(host)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"", "127.0.0.256", "10.1.2", "7", "db4..example", "db_4", "-db", "db-.example", "db 4", "db:7000"
            })
    void refusesMistypedHost(String host) {
        assertThat(Hosts.isValid(host)).isFalse();
    }
}
