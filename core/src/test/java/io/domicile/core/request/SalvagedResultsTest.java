package io.domicile.core.request;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.domicile.core.customer.ResultKeys;
import io.domicile.core.customer.StoredResults;
import io.domicile.core.customer.SystemKeys;
import io.domicile.protocol.Limits;
import io.domicile.protocol.wire.StoredRecord;
import java.nio.ByteBuffer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SalvagedResultsTest {
    /** A key of 8 zero bytes sorts before the markers, and one of 20 also has their size. */
    @ParameterizedTest
    @ValueSource(ints = {8, 20})
    void keepsBinaryKeyThatFollowsMarkersAboveSizeLimit(int keyBytes) {
        SalvagedResults results = new SalvagedResults(0);
        StoredRecord result = StoredResults.replaceResponse(
                createRecord(SystemKeys.FIRST_RESULT.concat(ByteString.copyFrom(new byte[keyBytes])), 2), "detail");

        boolean continuesScan = true;
        for (int index = Limits.MAX_TRANSACTION_BYTES / 20; index > 0 && continuesScan; index--) {
            byte[] marker =
                    ByteBuffer.allocate(Limits.KEY_DIGEST_BYTES).putInt(index).array();
            continuesScan = results.addRecord(createRecord(
                    ResultKeys.encodeMarker(ByteString.copyFrom(marker)).toByteString(), 1));
        }
        if (continuesScan) {
            results.addRecord(result);
        }

        assertThat(results.listRecords().contains(result)).isTrue();
        assertThat(results.hasDroppedResults()).isTrue();
    }

    private static StoredRecord createRecord(ByteString key, long version) {
        return StoredRecord.newBuilder()
                .setKey(key)
                .setVersion(version)
                .setExpiresAtMillis(1)
                .build();
    }
}
