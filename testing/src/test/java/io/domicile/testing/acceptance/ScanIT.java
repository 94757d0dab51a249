package io.domicile.testing.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.client.BlockingClient;
import io.domicile.client.Contents;
import io.domicile.client.DomicileClient;
import io.domicile.client.ScanPage;
import io.domicile.client.ScanQuery;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class ScanIT {
    private static final String CUSTOMER_ID = "us:scan-large-values";

    @RegisterExtension
    private static final ClusterExtension CLUSTER = new ClusterExtension();

    @Test
    void omittedValuesDoNotCountTowardAPage() throws IOException {
        List<String> keys =
                IntStream.range(10, 22).mapToObj(index -> "document/" + index).toList();
        try (DomicileClient connection = CLUSTER.openClient("us-1")) {
            BlockingClient client = connection.asBlocking();
            client.createCustomer(CUSTOMER_ID, "us-1");
            keys.forEach(key -> client.put(CUSTOMER_ID, key, Contents.copyOf(new byte[600 << 10])));
            ScanQuery query = ScanQuery.ofPrefix("").withLimit(9);

            ScanPage firstPage = client.scan(CUSTOMER_ID, query.withKeysOnly(true));
            ScanPage lastPage = client.scan(CUSTOMER_ID, firstPage.nextQuery().orElseThrow());

            assertThat(getKeys(firstPage)).isEqualTo(keys.subList(0, 9));
            assertThat(getKeys(lastPage)).isEqualTo(keys.subList(9, 12));
            assertThat(lastPage.nextQuery()).isEmpty();
            assertThat(getKeys(client.scan(CUSTOMER_ID, query.withKeysOnly(true).withReverse(true))))
                    .isEqualTo(keys.reversed().subList(0, 9));
            assertThat(getKeys(client.scan(CUSTOMER_ID, query))).isEqualTo(keys.subList(0, 2));
        }
        assertThat(new Curl(CLUSTER, "us-1", "reader")
                        .sendRequest("GET", CUSTOMER_ID + "/records?keys_only=true")
                        .body())
                .contains(keys);
        assertThat(CLUSTER.runCommand("scan", CUSTOMER_ID, "--keys-only")
                        .requireSuccess()
                        .stdout())
                .contains(keys);
    }

    private static List<String> getKeys(ScanPage page) {
        return page.records().stream().map(record -> record.key().decodeUtf8()).toList();
    }
}
