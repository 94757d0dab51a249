package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.EU;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.domicile.protocol.FeatureSet;
import io.domicile.protocol.wire.OperationType;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import io.domicile.testing.KnownBugException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class PurgeBeforeFinalizeTest {
    private static final String CARD_NUMBER = "4111111111111111";

    /** The edit omits {@code has_get} from stored results, like release 0.3.0. */
    @Test
    @ExpectedToFail(
            value = "Release 0.4.0 takes each number in such a result for a sum",
            withExceptions = KnownBugException.class)
    void erasesNumberInResultFromRelease030(@TempDir Path workDirectory) throws Throwable {
        String nextStatement = "resultWriter.writeBool(StoredResult.HAS_NO_GET_FIELD_NUMBER, isStoredUnderKey";
        PlantedBug.Edit edit = new PlantedBug.Edit(
                "core.result.ResultStore",
                "resultWriter.writeBool(StoredResult.HAS_GET_FIELD_NUMBER, hasGet(request));" + nextStatement,
                nextStatement);

        MutatedProduct.loadTestMethod(getClass(), "purgeReadNumber", workDirectory, edit)
                .call();
    }

    private void purgeReadNumber() {
        FaultScript.runAtLevel(FeatureSet.RELEASE_0_5_LEVEL - 1, script -> {
            script.write(EU, "card", CARD_NUMBER);
            Request.Builder write =
                    script.createPut("key", "new").toBuilder().setIdempotencyKey(ByteString.copyFromUtf8("payment"));
            write.getTransactionBuilder().mergeFrom(script.createGet("card").getTransaction());
            Request deletion =
                    script.createTransaction(script.createOperation(OperationType.OPERATION_TYPE_DELETE, "card"));
            assertThat(script.call(EU, write.build())).matches(Response::hasTransaction);
            assertThat(script.call(EU, deletion)).matches(Response::hasTransaction);

            ExpirySteps.purgeCustomer(script);

            KnownBugException.throwIf(PurgeAndHoldTest.isStored(script, CARD_NUMBER), "a disk has the deleted number");
        });
    }
}
