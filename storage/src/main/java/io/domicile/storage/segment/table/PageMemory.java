package io.domicile.storage.segment.table;

import io.domicile.storage.disk.NativeMemory;
import io.domicile.storage.disk.NativeMemory.Allocation;
import io.domicile.storage.disk.UncheckedMemory;
import io.domicile.storage.disk.WorkQueue;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Pages of equal size, in the <em>frames</em> of native slabs. The page in the last frame moves into a freed one, so the used
 * frames have no gaps and free memory returns to the system.
 *
 * <p>A <em>reference</em> is a page's number and an offset in units of {@link #ALIGNMENT_BYTES}. An <em>address</em> is a
 * native one, which is valid until the next {@link #freePage}.
 */
public final class PageMemory extends UncheckedMemory implements AutoCloseable {
    static final int ALIGNMENT_BYTES = 8;

    private static final int FRAMES_PER_SLAB = 32;

    /** An open populates this many slabs ahead, because some page faults take longer than it needs to fill one. */
    private static final int MAX_NEXT_SLABS = 8;

    /** An access through it throws. */
    private static final long INVALID_ADDRESS = Long.MIN_VALUE;

    private final int pageBytes;
    private final int referenceShift;
    private final IntArrayList pagesByFrame = new IntArrayList();
    private final IntArrayList freePages = new IntArrayList();

    /** At most the last one is unused. */
    private final List<Allocation> slabs = new ArrayList<>();

    /** Page 0 does not exist, so no reference is 0. */
    private long[] addressesByPage = {INVALID_ADDRESS};

    private @Nullable WorkQueue populationQueue;
    private boolean isPopulating;

    /** Until {@link #endPopulation}. */
    private @Nullable Executor populationExecutor;

    private final ArrayDeque<CompletableFuture<Allocation>> nextSlabs = new ArrayDeque<>();

    /** {@code pageBytes} is a power of two. */
    public PageMemory(int pageBytes) {
        this.pageBytes = pageBytes;
        referenceShift = Integer.numberOfTrailingZeros(pageBytes / ALIGNMENT_BYTES);
    }

    /** The first access to a huge page can stall for milliseconds. From now on, the thread of {@code queue} makes it in advance. */
    public void setPopulationQueue(WorkQueue queue) {
        populationQueue = pageBytes * FRAMES_PER_SLAB == NativeMemory.HUGE_PAGE_BYTES ? queue : null;
    }

    /** Like {@link #setPopulationQueue}, for a thread that runs no completions. It waits for {@code executor} instead. */
    public void beginPopulation(Executor executor) {
        populationExecutor = executor;
    }

    public void endPopulation() {
        populationExecutor = null;
        while (!nextSlabs.isEmpty()) {
            slabs.add(takeNextSlab());
            freeUnusedSlabs();
        }
    }

    public long getAllocatedBytes() {
        return (long) slabs.size() * FRAMES_PER_SLAB * pageBytes;
    }

    public long getUsedBytes() {
        return (long) pagesByFrame.size() * pageBytes;
    }

    /** Leaves padding at the end of a page, so that 8 bytes can be accessed at any used address. */
    int getUsablePageBytes() {
        return pageBytes - Long.BYTES;
    }

    int getReference(int page, int offset) {
        return (page << referenceShift) | (offset / ALIGNMENT_BYTES);
    }

    int getPage(int reference) {
        return reference >>> referenceShift;
    }

    int getPageOffset(int reference) {
        return (reference * ALIGNMENT_BYTES) & (pageBytes - 1);
    }

    long getAddress(int reference) {
        return addressesByPage[reference >>> referenceShift] + getPageOffset(reference);
    }

    /** Returns the address of the last byte in the page of {@code address}. */
    long getLastPageAddress(long address) {
        return address | (pageBytes - 1);
    }

    /** Returns the number of a page with undefined bytes. */
    int allocatePage() {
        int frame = pagesByFrame.size();
        int page = freePages.isEmpty() ? frame + 1 : freePages.popInt();
        if (getPage(getReference(page, 0)) != page) {
            throw new IllegalStateException("The customer index exceeds " + getAllocatedBytes() + " bytes");
        }
        if (countFreeFrames() == 0) {
            // With a queue, its thread is late, and this one must not stall in its place.
            slabs.add(populationQueue != null ? NativeMemory.allocateHugePageLazily() : takeNextSlab());
        }
        addressesByPage = LongArrays.grow(addressesByPage, page + 1);
        addressesByPage[page] =
                slabs.get(frame / FRAMES_PER_SLAB).getAddress() + (long) (frame % FRAMES_PER_SLAB) * pageBytes;
        pagesByFrame.add(page);
        if (populationQueue != null && !isPopulating && countFreeFrames() < FRAMES_PER_SLAB * 3 / 4) {
            isPopulating = true;
            populationQueue.submit(this::allocateSlab, slab -> {
                isPopulating = false;
                slabs.add(slab);
                freeUnusedSlabs();
            });
        }
        return page;
    }

    void freePage(int page) {
        int lastPage = pagesByFrame.popInt();
        if (lastPage != page) {
            copyBytes(addressesByPage[lastPage], addressesByPage[page], pageBytes);
            addressesByPage[lastPage] = addressesByPage[page];
            pagesByFrame.set(pagesByFrame.lastIndexOf(page), lastPage);
        }
        addressesByPage[page] = INVALID_ADDRESS;
        freePages.add(page);
        freeUnusedSlabs();
    }

    /** Frees the slabs. Each later use of a reference throws. */
    @Override
    public void close() {
        addressesByPage = LongArrays.EMPTY_ARRAY;
        slabs.forEach(Allocation::free);
        slabs.clear();
    }

    private int countFreeFrames() {
        return slabs.size() * FRAMES_PER_SLAB - pagesByFrame.size();
    }

    private Allocation takeNextSlab() {
        Allocation slab =
                nextSlabs.isEmpty() ? allocateSlab() : nextSlabs.remove().join();
        while (populationExecutor != null && nextSlabs.size() < Math.min(slabs.size(), MAX_NEXT_SLABS)) {
            nextSlabs.add(CompletableFuture.supplyAsync(this::allocateSlab, populationExecutor));
        }
        return slab;
    }

    private Allocation allocateSlab() {
        return NativeMemory.allocateAligned((long) pageBytes * FRAMES_PER_SLAB);
    }

    private void freeUnusedSlabs() {
        while (countFreeFrames() >= 2 * FRAMES_PER_SLAB) {
            slabs.removeLast().free();
        }
    }
}
