package io.domicile.storage.segment.table;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.BitSet;

/** Allocates blocks of one size. It moves the blocks of its last page into free ones, so less than two pages are ever free. */
final class BlockPool {
    /** Updates the references to a block. */
    interface Relinker {
        /** Precedes the moves of many blocks. */
        default void prefetchLinks(IntList references) {}

        /** Both blocks have the same bytes. */
        void relinkBlock(int oldReference, int newReference);
    }

    private final PageMemory memory;
    private final Relinker relinker;
    private final int blockBytes;
    private final int blocksPerPage;
    private final IntArrayList pages = new IntArrayList();
    private final IntArrayList freeBlocks = new IntArrayList();

    /** The blocks at the end of the last page that were never allocated. They are not in {@link #freeBlocks}. */
    private int unusedCount;

    BlockPool(PageMemory memory, int blockBytes, Relinker relinker) {
        this.memory = memory;
        this.blockBytes = blockBytes;
        this.relinker = relinker;
        blocksPerPage = memory.getUsablePageBytes() / blockBytes;
    }

    int getBlockBytes() {
        return blockBytes;
    }

    /** Returns the reference of a block with undefined bytes. No block moves. */
    int allocateBlock() {
        if (!freeBlocks.isEmpty()) {
            return freeBlocks.popInt();
        }
        if (unusedCount == 0) {
            pages.add(memory.allocatePage());
            unusedCount = blocksPerPage;
        }
        return memory.getReference(pages.topInt(), (blocksPerPage - unusedCount--) * blockBytes);
    }

    /** Frees a block to which nothing refers. It may change the references of this pool's blocks, and every address. */
    void freeBlock(int reference) {
        freeBlocks.add(reference);
        if (freeBlocks.size() + unusedCount >= 2 * blocksPerPage) {
            freeLastPage();
        }
        if (pages.size() == 1 && freeBlocks.size() + unusedCount == blocksPerPage) {
            freeLastPage();
        }
    }

    private void freeLastPage() {
        int page = pages.popInt();
        int usedCount = blocksPerPage - unusedCount;
        unusedCount = 0;
        BitSet freeIndexes = new BitSet(usedCount);
        int keptCount = 0;
        for (int index = 0; index < freeBlocks.size(); index++) {
            int reference = freeBlocks.getInt(index);
            if (memory.getPage(reference) == page) {
                freeIndexes.set(memory.getPageOffset(reference) / blockBytes);
            } else {
                freeBlocks.set(keptCount++, reference);
            }
        }
        freeBlocks.size(keptCount);
        IntArrayList sources = new IntArrayList(usedCount);
        for (int index = freeIndexes.nextClearBit(0); index < usedCount; index = freeIndexes.nextClearBit(index + 1)) {
            sources.add(memory.getReference(page, index * blockBytes));
        }
        relinker.prefetchLinks(sources);
        long[] targetAddresses = new long[sources.size()];
        Arrays.setAll(targetAddresses, index -> memory.getAddress(freeBlocks.peekInt(index)));
        memory.prefetchAddresses(targetAddresses, targetAddresses.length);
        while (!sources.isEmpty()) {
            int source = sources.popInt();
            int target = freeBlocks.popInt();
            memory.copyBytes(memory.getAddress(source), memory.getAddress(target), blockBytes);
            relinker.relinkBlock(source, target);
        }
        memory.freePage(page);
    }
}
