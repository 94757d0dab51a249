package io.domicile.client;

import com.google.protobuf.ByteString;
import io.domicile.client.internal.Call;
import io.domicile.client.internal.ResponseView;
import io.domicile.client.internal.ShardAddress;
import io.domicile.protocol.Digest;
import io.domicile.protocol.codec.ProtoWriter;
import io.domicile.protocol.codec.Slice;
import io.netty.util.concurrent.FastThreadLocal;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A call that reports to a {@link ResultListener}. An I/O thread reuses the ones that it has completed for its own requests. */
final class ListenerCall extends Call implements RequestEncoder.WriterSource {
    private static final Logger LOG = LoggerFactory.getLogger(ListenerCall.class);
    private static final int MAX_FREE_CALLS = 2048;
    private static final int MAX_RETAINED_BYTES = 2048;

    /** Calls with zeroed buffers. The one that was freed last is still in the CPU cache. */
    private static final FastThreadLocal<ArrayDeque<ListenerCall>> FREE_CALLS = new FastThreadLocal<>() {
        @Override
        protected ArrayDeque<ListenerCall> initialValue() {
            return new ArrayDeque<>();
        }
    };

    private @Nullable ResultDecoder decoder;
    private @Nullable ResultListener listener;
    private @Nullable ProtoWriter writer;
    private int capacityBytes;

    private ListenerCall() {}

    static ListenerCall acquireCall() {
        ArrayDeque<ListenerCall> freeCalls = FREE_CALLS.getIfExists();
        return freeCalls == null || freeCalls.isEmpty() ? new ListenerCall() : freeCalls.pop();
    }

    @Override
    public ProtoWriter getWriter(int minCapacityBytes) {
        if (writer == null || capacityBytes < minCapacityBytes) {
            writer = new ProtoWriter(minCapacityBytes);
            capacityBytes = minCapacityBytes;
        }
        return writer;
    }

    ListenerCall prepareRequest(Slice request, @Nullable ShardAddress target) {
        setRequest(request, target);
        return this;
    }

    void prepareTransaction(Slice request, Digest digest, ByteString issuer, boolean isQuorumRead, boolean isWrite) {
        setTransaction(request, digest, issuer, isQuorumRead, isWrite);
    }

    void setListener(ResultDecoder decoder, ResultListener listener) {
        this.decoder = decoder;
        this.listener = listener;
    }

    @Override
    protected int prefetchReceiver() {
        return listener instanceof CompletableFuture<?> future ? future.getNumberOfDependents() : 0;
    }

    @Override
    protected void complete(ResponseView response) {
        notifyListener(Objects.requireNonNull(listener), Objects.requireNonNull(decoder), response);
        if (response.hasRecords() && capacityBytes <= MAX_RETAINED_BYTES) {
            releaseCall(FREE_CALLS.get());
        }
    }

    private void notifyListener(ResultListener receiver, ResultDecoder results, ResponseView response) {
        RequestTrace trace = results.decodeTrace(this, response);
        try {
            if (response.hasFailure()) {
                receiver.handleError(new DomicileException(response.getFailure(), trace));
            } else {
                receiver.handleResult(new ReceivedResult(response, results.getJurisdiction(), trace));
            }
        } catch (Throwable e) {
            // The application's message may quote contents.
            LOG.warn("{} threw {}", receiver.getClass().getName(), e.getClass().getName());
        }
    }

    private void releaseCall(ArrayDeque<ListenerCall> freeCalls) {
        if (writer != null && freeCalls.size() < MAX_FREE_CALLS) {
            writer.clear();
            decoder = null;
            listener = null;
            resetCall();
            freeCalls.push(this);
        }
    }
}
