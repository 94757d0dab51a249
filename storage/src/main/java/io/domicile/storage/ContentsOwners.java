package io.domicile.storage;

import io.domicile.protocol.Digest;
import io.domicile.storage.WriteAheadLog.ContentsOwner;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.AbstractList;

/** A list that only grows, and takes 20 bytes per element. */
public final class ContentsOwners extends AbstractList<ContentsOwner> {
    private final LongArrayList digestHighs = new LongArrayList();
    private final LongArrayList digestLows = new LongArrayList();
    private final IntArrayList generations = new IntArrayList();

    @Override
    public boolean add(ContentsOwner owner) {
        digestHighs.add(owner.digest().high());
        digestLows.add(owner.digest().low());
        return generations.add(owner.generation());
    }

    @Override
    public ContentsOwner get(int index) {
        return new ContentsOwner(
                new Digest(digestHighs.getLong(index), digestLows.getLong(index)), generations.getInt(index));
    }

    @Override
    public int size() {
        return generations.size();
    }
}
