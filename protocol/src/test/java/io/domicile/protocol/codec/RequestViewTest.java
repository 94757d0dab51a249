package io.domicile.protocol.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.domicile.protocol.wire.ForcedRebuild;
import io.domicile.protocol.wire.Holder;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.RevokedUser;
import java.util.Collections;
import org.junit.jupiter.api.Test;

class RequestViewTest {
    @Test
    void refusesACommandThatWouldDecodeIntoTooManyObjects() {
        ForcedRebuild.Builder command =
                ForcedRebuild.newBuilder().addAllDisks(Collections.nCopies(100_000, Holder.getDefaultInstance()));

        assertThatThrownBy(() -> decodeCommand(command))
                .isInstanceOf(MalformedMessageException.class)
                .hasMessageContaining("FORCE_REBUILD has more than");
    }

    @Test
    void acceptsTheRecoveryOrderOfALargeCluster() {
        ForcedRebuild.Builder command = ForcedRebuild.newBuilder()
                .addAllDisks(Collections.nCopies(1_000, Holder.getDefaultInstance()))
                .addAllRevokedUsers(Collections.nCopies(10_000, RevokedUser.getDefaultInstance()))
                .addAllErasedDigests(Collections.nCopies(1_000_000, 1L));

        assertThat(decodeCommand(command)).isEqualTo(command.build());
    }

    private static ForcedRebuild decodeCommand(ForcedRebuild.Builder command) {
        return RequestView.copyOf(Request.newBuilder().setForceRebuild(command).build())
                .toMessage()
                .getForceRebuild();
    }
}
