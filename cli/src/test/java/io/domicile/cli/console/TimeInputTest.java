package io.domicile.cli.console;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.domicile.cli.CommandResult;
import io.domicile.protocol.HybridTimes;
import io.domicile.server.json.OperationJson;
import java.time.Instant;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TimeInputTest {
    private static final Instant EXPECTED_TIME = Instant.parse("2016-12-31T23:59:59Z");

    @ParameterizedTest
    @ValueSource(
            strings = {
                "2016-12-31T23:59:59Z",
                "2016-12-31t23:59:59z",
                "2016-12-31T23:59:60Z",
                "2016-12-31T23:59:59.0000000001Z",
                "2017-01-01 05:29:59+05:30",
                "2017-01-01T05:29:59+0530",
                "2016-12-31 20:59:59-03"
            })
    void everyInputAcceptsTheSameForms(String text) {
        assertThat(OperationJson.parseDeadline(text)).isEqualTo(EXPECTED_TIME);
        assertThat(new HybridTimeConverter().convert(text)).isEqualTo(HybridTimes.fromInstant(EXPECTED_TIME));
        CommandResult.runCommand("transaction", "check", "--since", text, "--dir", "missing")
                .assertFailure("invalid_argument", "holds no cluster");
    }

    @ParameterizedTest
    @ValueSource(strings = {"2030-01-31T12:00:00", "2030-01-31", "2030-02-30T12:00:00Z", "2030-01-31T12:60:00Z"})
    void refusesAmbiguousAndInvalidTimes(String text) {
        assertThatThrownBy(() -> OperationJson.parseDeadline(text)).hasMessageContaining("with its zone");
    }
}
