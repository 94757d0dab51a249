package io.domicile.cli.transfer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.domicile.protocol.Limits;
import io.domicile.protocol.wire.Change;
import io.domicile.protocol.wire.ExportPage;
import io.domicile.protocol.wire.StoredRecord;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ExportPagesTest {
    @TempDir
    private Path directory;

    @Test
    void discardsEarlierPagesOnlyAfterRestart() throws IOException {
        ExportPage.Builder lastPage = createPage("second", 2, 0).clearCursor().setReopened(true);

        assertThat(readKeys(lastPage)).containsExactly("first", "second");
        assertThat(readKeys(lastPage.setRestarted(true))).containsExactly("second");
    }

    @Test
    void failsIfChangesNeverEnd() {
        assertThatThrownBy(() -> readKeys(createPage("hot", 2, Limits.MAX_VALUE_BYTES)))
                .hasMessageContaining("change faster than they are read");
    }

    @Test
    void failsIfEveryPageReopensTheExport() {
        assertThatThrownBy(() -> readKeys(createPage("first", 1, 0).setReopened(true)))
                .hasMessageContaining("resumed " + ExportPages.MAX_REOPEN_COUNT + " times");
    }

    /** Reads a page with key "first", and then {@code nextPage} for every cursor. */
    private List<String> readKeys(ExportPage.Builder nextPage) throws IOException {
        List<String> keys = new ArrayList<>();
        try (MutationSorter sorter = new MutationSorter(directory, Long.MAX_VALUE)) {
            ExportPages.readPages(createPage("first", 1, 0).build(), _ -> nextPage.build(), sorter);
            sorter.visitRecords(record -> keys.add(record.getKey().toStringUtf8()));
        }
        return keys;
    }

    private static ExportPage.Builder createPage(String key, long version, int valueBytes) {
        StoredRecord.Builder mutation = StoredRecord.newBuilder()
                .setKey(ByteString.copyFromUtf8(key))
                .setValue(ByteString.copyFrom(new byte[valueBytes]))
                .setVersion(version);
        return ExportPage.newBuilder()
                .setMutations(Change.newBuilder().addMutations(mutation).build().toByteString())
                .setVersion(version)
                .setCursor(ByteString.copyFromUtf8("cursor"));
    }
}
