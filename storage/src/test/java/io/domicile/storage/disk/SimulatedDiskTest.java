package io.domicile.storage.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Crash tests prove something only if the simulated disk really loses what was not synced. */
class SimulatedDiskTest {
    private static final SimulatedDisk.Settings SETTINGS = new SimulatedDisk.Settings(2, 10, 100);

    private final ManualScheduler scheduler = new ManualScheduler();
    private final SimulatedDisk device = new SimulatedDisk(0, scheduler, SETTINGS);

    @Test
    void crashKeepsAnyVersionOfEachSectorAndRepeatsBySeed() {
        List<String> outcomes =
                LongStream.range(0, 500).mapToObj(this::tearWrites).toList();

        assertThat(outcomes).containsOnly("aaaa", "aabb", "aacc", "bbaa", "bbbb", "bbcc", "ccaa", "ccbb", "cccc");
        assertThat(LongStream.range(0, 500).mapToObj(this::tearWrites)).isEqualTo(outcomes);
    }

    @Test
    void killedProcessKeepsUnsyncedChangesButDurableStateDoesNot() {
        createFile(device, "aaaa").write(0, encodeText("bbbb"));
        openDirectory(device).renameFile("file", "renamed");

        device.killProcess();

        assertThat(readText(device, "renamed")).isEqualTo("bbbb");
        assertThat(readText(device.copyDurableState(scheduler), "file")).isEqualTo("aaaa");
    }

    @Test
    void searchFindsBytesUntilTheirOverwriteIsDurable() {
        DiskFile file = createFile(device, "aaaa");
        file.writeZeros(0, 4);
        assertThat(device.containsBytes("aa".getBytes(UTF_8))).isTrue();
        file.sync();
        assertThat(device.containsBytes("aa".getBytes(UTF_8))).isFalse();

        createFile(device, "bbbb");
        openDirectory(device).deleteFile("file");
        openDirectory(device).syncDirectory();
        device.crash();
        assertThat(device.containsBytes("bb".getBytes(UTF_8))).isTrue();
    }

    @Test
    void stallDelaysCompletionsAndKeepsTheirOrder() {
        List<Integer> results = new ArrayList<>();
        WorkQueue queue = openDirectory(device).openQueue("queue");
        device.setStalled(true);
        queue.submit(() -> 1, results::add);
        queue.submit(() -> 2, results::add);
        scheduler.runUntilIdle();
        assertThat(results).isEmpty();

        device.setStalled(false);
        scheduler.runUntilIdle();
        assertThat(results).containsExactly(1, 2);
    }

    @Test
    void sectorStaysUnreadableUntilWriteReplacesIt() {
        DiskFile file = createFile(device, "aaaa");
        device.makeSectorUnreadable("directory/file", 3);

        file.read(0, ByteBuffer.allocate(2));
        assertThatThrownBy(() -> readText(device, "file")).isInstanceOf(UnreadableRangeException.class);
        file.write(2, encodeText("c"));
        assertThat(readText(device, "file")).isEqualTo("aac\0");
    }

    @Test
    void failedSyncLeavesCleanPagesThatOnlyAnotherWriteMakesDurable() {
        Set<String> deviceTexts = new TreeSet<>();
        for (long seed = 0; seed < 100; seed++) {
            SimulatedDisk seededDevice = new SimulatedDisk(seed, scheduler, SETTINGS);
            DiskFile file = createFile(seededDevice, "aaaa");
            file.write(0, encodeText("bbbb"));
            seededDevice.failNextSync();
            assertThatThrownBy(file::sync).isInstanceOf(UncheckedIOException.class);
            file.write(0, encodeText("c"));
            file.sync();
            ByteBuffer buffer = ByteBuffer.allocate(4);
            file.readFromDevice(0, buffer);
            String deviceText = new String(buffer.array(), UTF_8);
            deviceTexts.add(deviceText);

            seededDevice.killProcess();
            assertThat(readText(seededDevice, "file")).isEqualTo("cbbb");
            assertThat(seededDevice.containsBytes("aa".getBytes(UTF_8))).isEqualTo(deviceText.contains("aa"));
            seededDevice.crash();
            assertThat(readText(seededDevice, "file")).isEqualTo(deviceText);
        }
        assertThat(deviceTexts).containsExactly("cbaa", "cbbb");
    }

    private String tearWrites(long seed) {
        SimulatedDisk seededDevice = new SimulatedDisk(seed, scheduler, SETTINGS);
        DiskFile file = createFile(seededDevice, "aaaa");
        file.write(0, encodeText("bbbb"));
        file.write(0, encodeText("cccc"));
        seededDevice.crash();
        return readText(seededDevice, "file");
    }

    private static DiskFile createFile(SimulatedDisk target, String text) {
        Disk disk = openDirectory(target);
        disk.allocateFile("file", text.length());
        disk.syncDirectory();
        DiskFile file = disk.openFile("file");
        file.write(0, encodeText(text));
        file.sync();
        return file;
    }

    private static String readText(SimulatedDisk source, String name) {
        ByteBuffer buffer = ByteBuffer.allocate(4);
        openDirectory(source).openFile(name).read(0, buffer);
        return new String(buffer.array(), UTF_8);
    }

    private static ByteBuffer encodeText(String text) {
        return ByteBuffer.wrap(text.getBytes(UTF_8));
    }

    private static Disk openDirectory(SimulatedDisk target) {
        return target.openDirectory("directory", Runnable::run, failure -> {
            throw new AssertionError(failure);
        });
    }
}
