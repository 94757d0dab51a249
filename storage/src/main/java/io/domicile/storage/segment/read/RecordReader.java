package io.domicile.storage.segment.read;

import com.google.protobuf.ByteString;
import io.domicile.protocol.Digest;
import io.domicile.protocol.codec.HeaderView;
import io.domicile.protocol.codec.RequestView;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.StoredRecord;
import io.domicile.storage.DamagedCustomerException;
import io.domicile.storage.RecordStore;
import io.domicile.storage.segment.file.CorruptDataException;
import io.domicile.storage.segment.file.SalvageReader;
import io.domicile.storage.segment.format.EncodedRecord;
import io.domicile.storage.segment.index.ChangeBuffer;
import io.domicile.storage.segment.index.Customer;
import io.domicile.storage.segment.index.CustomerIndex;
import io.domicile.storage.segment.index.DamageTracker;
import io.domicile.storage.segment.index.HeaderCache;
import io.domicile.storage.segment.run.ExtentReader;
import io.domicile.storage.segment.run.ExtentSource.MissException;
import io.domicile.storage.segment.run.MergingCursor;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Reads headers and records on the shard's thread. {@link RecordStore} specifies the methods. */
public final class RecordReader implements AutoCloseable {
    private final CustomerIndex index;
    private final HeaderCache headerCache;
    private final ChangeBuffer buffer;
    private final DamageTracker damage;
    private final ExtentReader extentReader;
    private final SalvageReader salvageReader;
    private final Loader loader;
    private final Prefetcher prefetcher;

    public RecordReader(
            CustomerIndex index,
            HeaderCache headerCache,
            ChangeBuffer buffer,
            DamageTracker damage,
            ExtentReader extentReader,
            SalvageReader salvageReader,
            Loader loader) {
        this.index = index;
        this.headerCache = headerCache;
        this.buffer = buffer;
        this.damage = damage;
        this.extentReader = extentReader;
        this.salvageReader = salvageReader;
        this.loader = loader;
        prefetcher = new Prefetcher(index);
    }

    public void prefetchRequests(List<RequestView> requests) {
        prefetcher.prefetchRequests(requests);
    }

    public void prefetchHeaders(LongList digestLows) {
        prefetcher.prefetchHeaders(digestLows);
    }

    public boolean isCold() {
        return extentReader.getSource().isCold();
    }

    public RecordStore.LoadStatus loadRecords(Runnable reads, Runnable onLoaded) {
        return loader.loadRecords(reads, onLoaded);
    }

    public boolean readHeader(long digestHigh, long digestLow, HeaderView target) {
        Customer customer = index.find(digestHigh, digestLow);
        if (customer == null || !customer.present) {
            return false;
        }
        headerCache.readHeader(customer, salvageReader, target);
        return true;
    }

    public @Nullable StoredRecord getRecord(Digest digest, ByteString key) {
        Customer customer = index.find(digest);
        if (customer == null) {
            return null;
        }
        checkIntact(customer);
        byte[] keyBytes = key.toByteArray();
        EncodedRecord record = null;
        try {
            record = buffer.prepareLookup(customer, new Slice().wrap(keyBytes))
                    ? customer.findRecord(extentReader, keyBytes)
                    : extentReader.findRecord(customer.extents, 0, customer.extents.length, keyBytes);
        } catch (MissException miss) {
            loader.addMiss(customer, miss, false);
        } catch (CorruptDataException e) {
            throw markDamaged(customer, e);
        }
        return record == null || record.isDeleted() ? null : record.decode();
    }

    public void scanRecords(
            Digest digest,
            ByteString fromKey,
            @Nullable ByteString toKey,
            boolean reverse,
            Predicate<StoredRecord> visitor) {
        Customer customer = index.find(digest);
        if (customer == null) {
            return;
        }
        checkIntact(customer);
        byte[] lowerBound = fromKey.toByteArray();
        byte[] upperBound = toKey == null ? null : toKey.toByteArray();
        MergingCursor cursor = new MergingCursor(extentReader, reverse ? upperBound : lowerBound, reverse);
        buffer.prepareScan(customer);
        try {
            customer.addSourcesTo(cursor);
            for (EncodedRecord record = cursor.readNext(); record != null; record = cursor.readNext()) {
                boolean pastEnd = reverse
                        ? record.compareKey(lowerBound) < 0
                        : upperBound != null && record.compareKey(upperBound) >= 0;
                if (pastEnd || (!record.isDeleted() && !visitor.test(record.decode()))) {
                    return;
                }
            }
        } catch (MissException miss) {
            loader.addMiss(customer, miss, true);
        } catch (CorruptDataException e) {
            throw markDamaged(customer, e);
        }
    }

    private static void checkIntact(Customer customer) {
        if (customer.damaged) {
            throw new DamagedCustomerException();
        }
    }

    private DamagedCustomerException markDamaged(Customer customer, CorruptDataException cause) {
        damage.markCustomer(customer);
        return new DamagedCustomerException(cause);
    }

    @Override
    public void close() {
        loader.close();
    }
}
