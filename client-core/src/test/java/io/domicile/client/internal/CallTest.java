package io.domicile.client.internal;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.Empty;
import io.domicile.protocol.wire.Failure;
import io.domicile.protocol.wire.Request;
import java.lang.invoke.MethodType;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.List;
import org.junit.jupiter.api.Test;

class CallTest {
    private static final List<Object> USED_VALUES = List.of(
            true,
            7,
            7L,
            List.of(7),
            Failure.getDefaultInstance(),
            new RequestIds.Id(7, 7, 7, 7),
            Request.newBuilder(),
            Request.CommandCase.SCAN,
            new ShardAddress(7, 7),
            new Slice(),
            new RetryBudget(),
            ByteString.copyFromUtf8("7"));

    private static final class EmptyCall extends Call {
        @Override
        protected void complete(ResponseView response) {}
    }

    @Test
    void resetRestoresEveryField() throws IllegalAccessException {
        Slice request = Slice.copyOf(Request.newBuilder()
                .setProbe(Empty.getDefaultInstance())
                .build()
                .toByteString());
        Call expected = new EmptyCall();
        expected.setRequest(request, null);
        for (Field field : Call.class.getDeclaredFields()) {
            // The core unlinks a call from the others before it completes it.
            if (!Modifier.isStatic(field.getModifiers()) && field.getType() != Call.class) {
                Call reused = new EmptyCall();
                field.setAccessible(true);
                Class<?> boxedType =
                        MethodType.methodType(field.getType()).wrap().returnType();
                field.set(
                        reused,
                        USED_VALUES.stream()
                                .filter(boxedType::isInstance)
                                .findFirst()
                                .orElseThrow());

                reused.resetCall();
                reused.setRequest(request, null);

                assertThat(field.get(reused)).as(field.getName()).isEqualTo(field.get(expected));
            }
        }
    }
}
