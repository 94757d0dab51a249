package io.domicile.core;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.protobuf.ByteString;
import io.domicile.core.runtime.LocalShard;
import io.domicile.protocol.Json;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.TopologyQuery;
import io.domicile.storage.disk.WorkQueue;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Answers {@link TopologyQuery}. It encodes each topology once, off the shard's thread. */
final class TopologyEncoder {
    private static final ObjectMapper MAPPER = Json.createMapper();

    private final LocalShard localShard;
    private final WorkQueue computeQueue;

    private @Nullable Encoding encoding;

    TopologyEncoder(LocalShard localShard, WorkQueue computeQueue) {
        this.localShard = localShard;
        this.computeQueue = computeQueue;
    }

    @SuppressWarnings("ReferenceEquality") // The instance changes with the maps, and equals would compare every node.
    void answerQuery(TopologyQuery query, Consumer<Response.Builder> responder) {
        if (!hasNewerMap(query)) {
            responder.accept(Response.newBuilder().setTopologyJson(""));
            return;
        }
        if (encoding == null || encoding.topology != localShard.getTopology()) {
            encoding = new Encoding(localShard.getTopology());
            encoding.startEncoding();
        }
        encoding.sendResponse(responder);
    }

    private boolean hasNewerMap(TopologyQuery query) {
        return localShard.getJurisdiction().version() >= query.getMinVersion()
                || localShard.getTopology().jurisdictions().stream()
                        .anyMatch(map -> map.version() > query.getKnownVersionsOrDefault(map.name(), Long.MAX_VALUE));
    }

    private final class Encoding {
        final Topology topology;
        private final List<Consumer<Response.Builder>> waitingResponders = new ArrayList<>();
        private @Nullable ByteString json;

        Encoding(Topology topology) {
            this.topology = topology;
        }

        void startEncoding() {
            computeQueue.submit(
                    () -> ByteString.copyFromUtf8(MAPPER.valueToTree(topology).toString()), encoded -> {
                        json = encoded;
                        waitingResponders.forEach(this::sendResponse);
                        waitingResponders.clear();
                    });
        }

        void sendResponse(Consumer<Response.Builder> responder) {
            if (json == null) {
                waitingResponders.add(responder);
            } else {
                responder.accept(Response.newBuilder().setTopologyJsonBytes(json));
            }
        }
    }
}
