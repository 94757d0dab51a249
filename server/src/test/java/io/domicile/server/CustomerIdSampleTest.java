package io.domicile.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.domicile.core.customer.SystemKeys;
import io.domicile.protocol.Digester;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.protocol.wire.StoredRecord;
import io.domicile.storage.RecordStore;
import io.domicile.storage.disk.FileDisk;
import io.domicile.storage.schedule.Scheduler;
import io.domicile.storage.segment.SegmentStore;
import io.domicile.storage.segment.format.SegmentStoreSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.api.Test;

class CustomerIdSampleTest extends ClusterFixture {
    private static final byte[] OTHER_SECRET = {1};

    @Test
    void storeDecidesOnlyIfAllItsCustomersAgree() throws IOException {
        NodeSetup setup = new NodeSetup(nodes.createConfig("eu-1-0"));

        assertThat(sampleStore(setup, setup.clusterSecret).provesSecret()).isTrue();
        assertThat(sampleStore(setup).provesSecret()).isFalse();
        assertThat(sampleStore(setup, OTHER_SECRET, setup.clusterSecret).provesSecret())
                .isFalse();
        assertThatThrownBy(sampleStore(setup, OTHER_SECRET)::provesSecret).hasMessageContaining("cluster_secret_file");
    }

    /** Samples a store in which one customer was created with each of {@code secrets}. */
    private CustomerIdSample sampleStore(NodeSetup setup, byte[]... secrets) throws IOException {
        StoredRecord idRecord = StoredRecord.newBuilder()
                .setKey(SystemKeys.CUSTOMER_ID)
                .setValue(ByteString.copyFromUtf8("eu:ada"))
                .build();
        FileDisk disk = new FileDisk(Files.createTempDirectory(cluster.getFile("."), "store"), Runnable::run, _ -> {});
        try (RecordStore store =
                SegmentStore.open(disk, SegmentStoreSettings.DEFAULT, new Scheduler(setup.deviceSchedule))) {
            for (byte[] secret : secrets) {
                store.apply(
                        new Digester(secret).computeDigest("eu:ada"),
                        CustomerHeader.newBuilder().setSequence(1).build(),
                        false,
                        List.of(idRecord));
            }
            CustomerIdSample sample = new CustomerIdSample(setup);
            sample.addStoredCustomers(store);
            return sample;
        }
    }
}
