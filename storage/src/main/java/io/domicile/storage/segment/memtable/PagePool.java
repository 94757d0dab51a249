package io.domicile.storage.segment.memtable;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Allocates pages from a few large arrays, and names them by integers. So the pending changes of an ordinary customer
 * are no objects, and the garbage collector neither copies nor tracks them. A free page is all zeros.
 */
public final class PagePool {
    public static final int NO_PAGE = -1;

    /** Page sizes are the largest one divided by powers of two. */
    private static final int SIZE_CLASS_COUNT = 4;

    private static final int LARGEST_PAGES_PER_SLAB = 64;
    private static final int PAGE_INDEX_BITS = 16;

    /** Slabs are never released, so this bounds the pool: to 128 MiB with the default settings. */
    private static final int MAX_SLAB_COUNT = 512;

    /** An array of equal pages. */
    private static final class Slab {
        final byte[] bytes;
        final int pageBytes;
        final IntArrayList freeHandles;

        Slab(byte[] bytes, int pageBytes, IntArrayList freeHandles) {
            this.bytes = bytes;
            this.pageBytes = pageBytes;
            this.freeHandles = freeHandles;
        }
    }

    private final int maxPageBytes;
    private final List<Slab> slabs = new ArrayList<>();

    /** By size class, from the largest. */
    private final IntArrayList[] freeHandles = new IntArrayList[SIZE_CLASS_COUNT];

    public PagePool(int maxPageBytes) {
        this.maxPageBytes = maxPageBytes;
        Arrays.setAll(freeHandles, _ -> new IntArrayList());
    }

    /** Returns the handle of an empty page of at least {@code minBytes}, or {@link #NO_PAGE} if there is none. */
    public int allocatePage(long minBytes) {
        int sizeClass = SIZE_CLASS_COUNT - 1;
        while (sizeClass >= 0 && (maxPageBytes >> sizeClass) < minBytes) {
            sizeClass--;
        }
        if (sizeClass < 0 || (freeHandles[sizeClass].isEmpty() && !tryAddSlab(sizeClass))) {
            return NO_PAGE;
        }
        return freeHandles[sizeClass].popInt();
    }

    public Page getPage(int handle) {
        Slab slab = slabs.get(handle >>> PAGE_INDEX_BITS);
        return new Page(slab.bytes, (handle & ((1 << PAGE_INDEX_BITS) - 1)) * slab.pageBytes, slab.pageBytes);
    }

    public void freePage(int handle) {
        getPage(handle).clearPage();
        slabs.get(handle >>> PAGE_INDEX_BITS).freeHandles.push(handle);
    }

    private boolean tryAddSlab(int sizeClass) {
        if (slabs.size() == MAX_SLAB_COUNT) {
            return false;
        }
        for (int index = (LARGEST_PAGES_PER_SLAB << sizeClass) - 1; index >= 0; index--) {
            freeHandles[sizeClass].push(slabs.size() << PAGE_INDEX_BITS | index);
        }
        slabs.add(new Slab(
                new byte[LARGEST_PAGES_PER_SLAB * maxPageBytes], maxPageBytes >> sizeClass, freeHandles[sizeClass]));
        return true;
    }
}
