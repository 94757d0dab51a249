package io.domicile.cli.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.domicile.core.customer.ResultKeys;
import io.domicile.core.customer.UndoneWrites;
import io.domicile.protocol.Limits;
import io.domicile.protocol.wire.RestoreHistory.Restore;
import io.domicile.protocol.wire.StoredRecord;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupResultsTest {
    private static final int SORT_BUFFER_BYTES = 1 << 20;

    @Test
    void keepsTheVersionOfAnUndoneMarker(@TempDir Path directory) throws IOException {
        StoredRecord history = UndoneWrites.addRestore(
                null,
                List.of(),
                Restore.newBuilder().setRestoredVersion(10).setVersion(20).build());
        List<Long> versions = new ArrayList<>();

        try (MutationSorter buffer = new MutationSorter(directory, SORT_BUFFER_BYTES)) {
            new BackupResults(
                            List.of(createMarker(10), createMarker(15), history).iterator(), buffer)
                    .visitResults(record -> versions.add(record.getVersion()));
        }

        assertThat(versions).containsExactly(10L, 15L);
    }

    private static StoredRecord createMarker(int version) {
        ByteString marker = ByteString.copyFromUtf8(String.valueOf(version).repeat(Limits.KEY_DIGEST_BYTES / 2));
        return StoredRecord.newBuilder()
                .setKey(ResultKeys.encodeMarker(marker).toByteString())
                .setVersion(version)
                .build();
    }
}
