package io.domicile.testing.harness;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.storage.wal.LogSettings;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MarkerScannerTest {
    private static final Marker FIRST = new Marker(7, Marker.Field.CUSTOMER_ID);
    private static final Marker SECOND = new Marker(999_999, Marker.Field.IDEMPOTENCY_KEY);

    @Test
    void findsEachMarkerOnceWithAnyChunkSize() {
        byte[] stream = ("qzmk12" + FIRST.getText() + SECOND.getText() + "qzmk0000019kmzq").getBytes(US_ASCII);
        for (int chunkSize = 1; chunkSize <= stream.length; chunkSize++) {
            MarkerScanner scanner = new MarkerScanner();
            List<Marker> markers = new ArrayList<>();
            for (int offset = 0; offset < stream.length; offset += chunkSize) {
                byte[] chunk = Arrays.copyOfRange(stream, offset, Math.min(stream.length, offset + chunkSize));
                scanner.scanChunk(chunk, chunk.length, markers::add);
            }
            assertThat(markers).containsExactly(FIRST, SECOND);
        }
    }

    @Test
    void ignoresMarkerCutByHeaderThatStartsWithDigits() {
        String text = FIRST.getText();
        byte[] stream = (text.substring(0, 9) + "31zz\0\0\0\1" + text.substring(9) + text).getBytes(US_ASCII);
        List<Marker> markers = new ArrayList<>();
        new MarkerScanner().scanChunk(stream, stream.length, markers::add);
        assertThat(markers).containsExactly(FIRST);
    }

    @Test
    void findsMarkerThatLogSectorHeaderCuts(@TempDir Path directory) throws IOException {
        int sectorBytes = LogSettings.DEFAULT.sectorBytes();
        byte[] marker = FIRST.getText().getBytes(US_ASCII);
        ByteBuffer log = ByteBuffer.allocate(2 * sectorBytes);
        log.put(sectorBytes - 1, marker, 0, 1).position(sectorBytes + Integer.BYTES);
        log.putInt(1).put(marker, 1, marker.length - 1);
        CRC32C checksum = new CRC32C();
        checksum.update(log.array(), sectorBytes + Integer.BYTES, sectorBytes - Integer.BYTES);
        log.putInt(sectorBytes, (int) checksum.getValue() ^ sectorBytes);
        Path file = Files.write(directory.resolve("segment-0000000000000000"), log.array());

        assertThat(MarkerScanner.scanDirectory(directory)).isEqualTo(Map.of(file, Set.of(FIRST)));
    }

    @Test
    void findsMarkerAcrossBufferBoundaryOfNestedFile(@TempDir Path directory) throws IOException {
        Path file = Files.createDirectory(directory.resolve("nested")).resolve("segment");
        Files.writeString(file, "\0".repeat(MarkerScanner.BUFFER_BYTES - 3) + FIRST.getText());
        Files.writeString(directory.resolve("other"), "no marker");

        assertThat(MarkerScanner.scanDirectory(directory)).isEqualTo(Map.of(file, Set.of(FIRST)));
    }
}
