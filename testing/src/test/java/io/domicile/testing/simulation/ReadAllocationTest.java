package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.EU;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.domicile.core.Shard;
import io.domicile.core.host.Responder;
import io.domicile.protocol.Role;
import io.domicile.protocol.codec.ProtoWriter;
import io.domicile.protocol.codec.RequestView;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.Empty;
import io.domicile.protocol.wire.ResponseFrame;
import io.domicile.protocol.wire.Scan;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ReadAllocationTest {
    @Test
    void answersCachedReadsAndProbesWithoutAllocation() {
        FaultScript.run(script -> {
            List<Slice> encodedRequests = Stream.of(
                            script.createGet("key").toBuilder(),
                            script.createGet("absent").toBuilder(),
                            script.customer
                                    .createRequest()
                                    .setScan(Scan.newBuilder().setReverse(true).setLimit(10)),
                            script.customer.createRequest().setProbe(Empty.getDefaultInstance()))
                    .map(request ->
                            Slice.copyOf(request.setClientRegion(0).build().toByteString()))
                    .toList();
            List<RequestView> batch = Stream.generate(RequestView::new)
                    .limit(encodedRequests.size())
                    .toList();
            Shard shard = script.getNode(EU, 0).findShard(0).shard;
            ProtoWriter responses = new ProtoWriter();
            Responder responder = response -> responses.writeBytes(ResponseFrame.RESPONSES_FIELD_NUMBER, response);
            Runnable submitter = () -> {
                for (int index = 0; index < batch.size(); index++) {
                    shard.receiveRequest(batch.get(index), Role.APP, responder);
                }
            };
            ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);

            // After a start, the store tries its first 4,096 reads before it runs them, which allocates.
            long allocatedBytes = 0;
            for (int round = 0; round < 2_000; round++) {
                if (round % 500 == 0) {
                    // Without a pause, the reads would be those of a hot customer, which wait in a queue.
                    script.runForMillis(60);
                }
                responses.clear();
                long initialBytes = threads.getCurrentThreadAllocatedBytes();
                for (int index = 0; index < batch.size(); index++) {
                    batch.get(index).wrap(encodedRequests.get(index));
                }
                shard.receiveBatch(batch, submitter);
                allocatedBytes = threads.getCurrentThreadAllocatedBytes() - initialBytes;
            }

            assertThat(allocatedBytes).isZero();
            assertThat(responses.getSlice().parseMessage(ResponseFrame.parser()).getResponsesList())
                    .satisfiesExactly(
                            get -> assertThat(get.getTransaction()
                                            .getResults(0)
                                            .getValue()
                                            .toStringUtf8())
                                    .isEqualTo("old"),
                            get -> assertThat(get.getTransaction().getResults(0).getVersion())
                                    .isZero(),
                            scan -> assertThat(scan.getScan().getRecordsCount()).isOne(),
                            probe -> assertThat(probe.getResident()).isTrue());
        });
    }
}
