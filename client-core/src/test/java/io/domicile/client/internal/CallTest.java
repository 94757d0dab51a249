package io.domicile.client.internal;

import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.Failure;
import io.domicile.protocol.wire.ProbeQuery;
import io.domicile.protocol.wire.Request;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class CallTest {
    private static final Map<Class<?>, Object> USED_VALUES = Map.of(
            boolean.class,
            true,
            int.class,
            7,
            long.class,
            7L,
            List.class,
            List.of(7),
            Failure.class,
            Failure.getDefaultInstance(),
            RequestIds.Id.class,
            new RequestIds.Id(7, 7, 7, 7),
            Request.Builder.class,
            Request.newBuilder(),
            Request.CommandCase.class,
            Request.CommandCase.SCAN,
            ShardAddress.class,
            new ShardAddress(7, 7),
            Slice.class,
            new Slice());

    private static final class EmptyCall extends Call {
        @Override
        protected void complete(ResponseView response) {}
    }

    @Test
    void resetRestoresEveryField() throws IllegalAccessException {
        Slice request = Slice.copyOf(Request.newBuilder()
                .setProbe(ProbeQuery.getDefaultInstance())
                .build()
                .toByteString());
        Call expected = new EmptyCall();
        expected.setRequest(request, null);
        for (Field field : Call.class.getDeclaredFields()) {
            // The core unlinks a call from the others before it completes it.
            if (!Modifier.isStatic(field.getModifiers()) && field.getType() != Call.class) {
                Call reused = new EmptyCall();
                field.setAccessible(true);
                assertThat(USED_VALUES).containsKey(field.getType());
                field.set(reused, USED_VALUES.get(field.getType()));

                reused.resetCall();
                reused.setRequest(request, null);

                assertThat(field.get(reused)).as(field.getName()).isEqualTo(field.get(expected));
            }
        }
    }
}
