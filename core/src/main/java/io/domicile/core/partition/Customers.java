package io.domicile.core.partition;

import com.google.protobuf.ByteString;
import io.domicile.core.runtime.ShardContext;
import io.domicile.protocol.Digest;
import io.domicile.protocol.wire.Change;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.protocol.wire.Placement;
import io.domicile.protocol.wire.Residence;
import io.domicile.protocol.wire.StoredRecord;
import io.domicile.storage.RecordStore;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** The applied state of a shard's customers. Every change goes through here, so that copies in progress see it. */
public final class Customers {
    private final RecordStore store;
    private final Map<Digest, List<Export>> exports = new HashMap<>();
    private final Map<Digest, OpenImport> imports = new HashMap<>();

    private record OpenImport(int generation, RecordStore.Import records) {}

    public Customers(ShardContext context) {
        store = context.getHost().store();
    }

    public static boolean isResident(CustomerHeader header) {
        Residence residence = header.getPlacement().getResidence();
        return residence == Residence.RESIDENCE_RESIDENT || residence == Residence.RESIDENCE_FROZEN;
    }

    /** Returns whether {@code record} has expired by the customer's watermark. */
    public static boolean isExpired(StoredRecord record, CustomerHeader header) {
        return record.getExpiresAtMillis() != 0 && record.getExpiresAtMillis() <= header.getWatermarkMillis();
    }

    public RecordStore getStore() {
        return store;
    }

    /** Returns the header; for an unknown customer, one with sequence 0 that names the initial owner. The catalog always exists. */
    public CustomerHeader getHeader(Digest digest) {
        CustomerHeader header = store.getHeader(digest);
        if (header == null) {
            Placement.Builder placement = Placement.newBuilder().setHome(digest.getInitialHome());
            if (digest.isCatalog()) {
                placement.setResidence(Residence.RESIDENCE_RESIDENT).setPinned(true);
            }
            return CustomerHeader.newBuilder().setPlacement(placement).build();
        }
        return header;
    }

    /** Reads about {@code maxBytes} of records from {@code fromKey} on as a trial, and returns their size. */
    public long tryScan(Digest digest, ByteString fromKey, long maxBytes) {
        long[] byteCount = {0};
        store.scanRecords(digest, fromKey, null, false, record -> {
            byteCount[0] += record.getSerializedSize();
            return byteCount[0] < maxBytes;
        });
        return byteCount[0];
    }

    public Export openExport(Digest digest) {
        Export export = new Export(this, digest);
        exports.computeIfAbsent(digest, _ -> new ArrayList<>()).add(export);
        return export;
    }

    void closeExport(Digest digest, Export export) {
        List<Export> open = exports.get(digest);
        if (open != null && open.remove(export) && open.isEmpty()) {
            exports.remove(digest);
        }
    }

    /** Starts an import. Returns false if a tombstone covers {@code generation}. */
    public boolean beginImport(Digest digest, int generation) {
        discardImport(digest);
        if (generation < getHeader(digest).getGeneration()) {
            return false;
        }
        imports.put(digest, new OpenImport(generation, store.beginImport(digest, generation)));
        return true;
    }

    /** Returns false if the customer has no import, because an erasure has discarded it. */
    public boolean addToImport(Digest digest, List<StoredRecord> mutations) {
        OpenImport open = imports.get(digest);
        if (open != null) {
            open.records().add(mutations);
        }
        return open != null;
    }

    public void discardImport(Digest digest) {
        OpenImport open = imports.remove(digest);
        if (open != null) {
            open.records().discard();
        }
    }

    void installImport(Digest digest, CustomerHeader header) {
        OpenImport open = imports.remove(digest);
        if (open == null || open.generation() != header.getGeneration()) {
            throw new IllegalStateException("customer " + digest + " has no import of the header's generation");
        }
        invalidateExports(digest);
        open.records().install(header);
    }

    void apply(Digest digest, CustomerHeader header, Change change) {
        if (change.getClear()) {
            invalidateExports(digest);
            OpenImport open = imports.get(digest);
            if (open != null && open.generation() < header.getGeneration()) {
                discardImport(digest);
            }
        } else if (!exports.isEmpty()) {
            for (Export export : exports.getOrDefault(digest, List.of())) {
                export.observe(change.getMutationsList());
            }
        }
        store.apply(digest, header, change.getClear(), change.getMutationsList());
    }

    void removeRange(Digest first, Digest last) {
        Predicate<Digest> inRange = digest -> digest.compareTo(first) >= 0 && digest.compareTo(last) <= 0;
        exports.keySet().stream().filter(inRange).sorted().toList().forEach(this::invalidateExports);
        imports.keySet().stream().filter(inRange).sorted().toList().forEach(this::discardImport);
        store.removeCustomers(first, last);
    }

    private void invalidateExports(Digest digest) {
        List.copyOf(exports.getOrDefault(digest, List.of())).forEach(Export::close);
    }
}
