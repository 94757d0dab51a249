package io.domicile.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class RequestOptionsTest {
    @Test
    void idempotencyKeyKeepsPrecedingRequestOptions() {
        RequestOptions options = RequestOptions.QUORUM_READ
                .withMaxReadBytes(10)
                .withKeepHome(true)
                .withIdempotencyKey("key");

        assertThat(options.idempotencyKey()).isEqualTo(Contents.ofUtf8("key"));
        assertThat(options.quorumRead()).isTrue();
        assertThat(options.maxReadBytes()).isEqualTo(10);
        assertThat(options.keepHome()).isTrue();
    }

    @Test
    void idempotencyKeyKeepsExpectedEpoch() {
        PlacementOptions options = PlacementOptions.DEFAULT.withExpectedEpoch(1).withIdempotencyKey("key");

        assertThat(options.expectedEpoch()).hasValue(1);
        assertThat(options).isEqualTo(PlacementOptions.withIdempotencyKey("key").withExpectedEpoch(1));
    }

    @Test
    void refusesKeyThatAHeaderWouldTurnIntoAnother() {
        assertThatThrownBy(() -> RequestOptions.withIdempotencyKey("Zuschuß§12"))
                .hasMessageContaining("ISO-8859-1");
        assertThatThrownBy(() -> new RequestOptions.Values(Contents.ofUtf8("Zuschuß§12"), false))
                .hasMessageContaining("ISO-8859-1");
        assertThat(RequestOptions.withIdempotencyKey("Zuschuß-12").idempotencyKey())
                .isEqualTo(Contents.ofUtf8("Zuschuß-12"));
    }

    @Test
    void refusesEmptyIdempotencyKey() {
        assertThatThrownBy(() -> RequestOptions.withIdempotencyKey("")).hasMessageContaining("key is empty");
        assertThatThrownBy(() -> PlacementOptions.withIdempotencyKey("")).hasMessageContaining("key is empty");
    }
}
