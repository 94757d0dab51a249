package io.domicile.storage.segment;

import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.storage.disk.Disk;
import io.domicile.storage.disk.DiskFile;
import io.domicile.storage.disk.SimulatedDisk;
import io.domicile.storage.segment.file.SalvageReader;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.platform.commons.support.ReflectionSupport;

class SalvageReaderTest {
    private static final int BLOCK_BYTES = SimulatedDisk.Settings.DEFAULT.sectorBytes();
    private static final int FOLIO_BYTES = 16 * BLOCK_BYTES;

    @Test
    void losesOnlyTheUnreadableBlockOfAFolio() {
        SimulatedStore simulation = new SimulatedStore(1, SimulatedStore.TINY_SETTINGS);
        Disk directory = simulation.openDirectory();
        directory.allocateFile("segment", FOLIO_BYTES);
        DiskFile file = directory.openFile("segment");
        byte[] expected = new byte[FOLIO_BYTES];
        Arrays.fill(expected, (byte) 1);
        file.write(0, ByteBuffer.wrap(expected));
        simulation.disk.makeSectorUnreadable("store/segment", BLOCK_BYTES);
        Arrays.fill(expected, BLOCK_BYTES, 2 * BLOCK_BYTES, (byte) 0);
        // The page cache reads a whole folio, and fails all its pages if one block is unreadable.
        DiskFile cachedFile = (DiskFile) Proxy.newProxyInstance(
                DiskFile.class.getClassLoader(), new Class<?>[] {DiskFile.class}, (_, method, arguments) -> {
                    if (method.getName().equals("read")) {
                        file.read(0, ByteBuffer.allocate(FOLIO_BYTES));
                    }
                    return ReflectionSupport.invokeMethod(method, file, arguments);
                });

        SalvageReader.Range range =
                SalvageReader.readRange(cachedFile, BLOCK_BYTES, 0, FOLIO_BYTES, SalvageReader.Source.PAGE_CACHE);

        assertThat(range.isReadable()).isFalse();
        assertThat(range.bytes()).isEqualTo(expected);
    }
}
