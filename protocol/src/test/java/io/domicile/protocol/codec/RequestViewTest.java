package io.domicile.protocol.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import io.domicile.protocol.wire.ForcedRebuild;
import io.domicile.protocol.wire.Holder;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.RevokedUser;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

    /** Each argument has the number of the repeated field, and then those of the enclosing ones. */
    @ParameterizedTest
    @ValueSource(strings = {"8", "9.8", "1.12", "2.1.11", "2.1.32", "9.1.30", "1.6.30"})
    void refusesARepeatedFieldAtAnyDepth(String path) {
        List<Integer> fieldNumbers =
                Stream.of(path.split("\\.")).map(Integer::valueOf).toList();
        ByteString fields =
                ByteString.copyFrom(Collections.nCopies(200_000, encodeField(fieldNumbers.get(0), ByteString.EMPTY)));
        for (int fieldNumber : fieldNumbers.subList(1, fieldNumbers.size())) {
            fields = encodeField(fieldNumber, fields);
        }
        Slice request = Slice.copyOf(fields);

        assertThatThrownBy(() -> new RequestView().wrap(request))
                .isInstanceOf(MalformedMessageException.class)
                .hasMessageContaining("fields");
    }

    private static ByteString encodeField(int fieldNumber, ByteString value) {
        return UnknownFieldSet.newBuilder()
                .mergeLengthDelimitedField(fieldNumber, value)
                .build()
                .toByteString();
    }

    private static ForcedRebuild decodeCommand(ForcedRebuild.Builder command) {
        return RequestView.copyOf(Request.newBuilder().setForceRebuild(command).build())
                .toMessage()
                .getForceRebuild();
    }
}
