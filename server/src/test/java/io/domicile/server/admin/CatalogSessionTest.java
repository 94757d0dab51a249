package io.domicile.server.admin;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.domicile.client.DomicileException;
import io.domicile.client.ErrorCode;
import io.domicile.core.catalog.CatalogStore;
import io.domicile.core.catalog.MapEdits;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.OperationResult;
import io.domicile.protocol.wire.OperationType;
import io.domicile.protocol.wire.Scan;
import io.domicile.protocol.wire.ScanResult;
import io.domicile.protocol.wire.Transaction;
import io.domicile.protocol.wire.TransactionResult;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CatalogSessionTest {
    /** The reads after the write fail with a code that is not retried, so that the test needs no timeout. */
    @ParameterizedTest
    @CsvSource({
        ", OUTCOME_UNKNOWN",
        "OUTCOME_UNKNOWN, OUTCOME_UNKNOWN",
        "UNAVAILABLE, PERMISSION_DENIED",
        "CONDITION_FAILED, PERMISSION_DENIED"
    })
    void failureIsDefiniteOnlyIfTheWriteWasRefused(ErrorCode writeError, ErrorCode expectedCode) {
        CatalogSession session = new CatalogSession(new FailingStore(writeError), createTopology(), "eu");

        assertThatThrownBy(() -> session.runOperation(() -> {
                    session.updateMap(topology -> MapEdits.revokeUser(topology, new Topology.User("eu-1", "app")));
                    return session.readTopology();
                }))
                .hasFieldOrPropertyWithValue("code", expectedCode);
    }

    private static Topology createTopology() {
        List<Topology.Region> regions = IntStream.rangeClosed(1, Topology.REGION_COUNT)
                .mapToObj(id -> new Topology.Region(
                        "eu-" + id, List.of(new Topology.Node(id, "node-" + id, "127.0.0." + id, 1, 2, 3))))
                .toList();
        return new Topology("cluster", 1, 1, List.of(new Topology.Jurisdiction("eu", regions)), List.of());
    }

    /** An empty catalog. Its first write fails with {@code writeError} unless that is null, and all later requests fail. */
    private static final class FailingStore implements CatalogStore {
        private final ErrorCode writeError;
        private boolean hasReceivedWrite;

        FailingStore(ErrorCode writeError) {
            this.writeError = writeError;
        }

        @Override
        public CompletableFuture<TransactionResult> execute(Transaction transaction) {
            boolean isWrite = transaction.getOperations(0).getType() == OperationType.OPERATION_TYPE_PUT;
            ErrorCode error = hasReceivedWrite ? ErrorCode.PERMISSION_DENIED : isWrite ? writeError : null;
            hasReceivedWrite |= isWrite;
            return error != null
                    ? CompletableFuture.failedFuture(new DomicileException(error, "injected"))
                    : CompletableFuture.completedFuture(TransactionResult.newBuilder()
                            .addAllResults(Collections.nCopies(
                                    transaction.getOperationsCount(), OperationResult.getDefaultInstance()))
                            .build());
        }

        @Override
        public CompletableFuture<ScanResult> scan(Scan scan) {
            return CompletableFuture.completedFuture(ScanResult.getDefaultInstance());
        }
    }
}
