package io.domicile.storage.segment.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.storage.disk.NativeMemory;
import io.domicile.storage.disk.WorkQueue;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PageMemoryTest {
    private static final int PAGE_BYTES = 64 << 10;

    private final List<Runnable> pendingTasks = new ArrayList<>();

    private final class DelayedQueue implements WorkQueue {
        @Override
        public <T> void submit(Supplier<T> task, Consumer<T> onCompleted) {
            pendingTasks.add(() -> onCompleted.accept(task.get()));
        }

        @Override
        public void close() {}
    }

    @Test
    void growsWhilePopulationIsLate() {
        try (PageMemory memory = new PageMemory(PAGE_BYTES)) {
            memory.setPopulationQueue(new DelayedQueue());
            int[] pages =
                    IntStream.range(0, 100).map(_ -> memory.allocatePage()).toArray();
            for (int page : pages) {
                memory.putInt(memory.getAddress(memory.getReference(page, PAGE_BYTES - Long.BYTES)), page);
            }
            assertThat(memory.getAllocatedBytes()).isEqualTo(4L * NativeMemory.HUGE_PAGE_BYTES);
            assertThat(pendingTasks).hasSize(1);

            pendingTasks.getFirst().run();

            assertThat(memory.getAllocatedBytes()).isEqualTo(5L * NativeMemory.HUGE_PAGE_BYTES);
            for (int page : pages) {
                assertThat(memory.getInt(memory.getAddress(memory.getReference(page, PAGE_BYTES - Long.BYTES))))
                        .isEqualTo(page);
            }
        }
    }
}
