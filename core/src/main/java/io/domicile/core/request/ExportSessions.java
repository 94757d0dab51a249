package io.domicile.core.request;

import com.google.protobuf.ByteString;
import io.domicile.core.customer.ExpiredRecordException;
import io.domicile.core.host.ShardSettings;
import io.domicile.core.routing.OwnedCustomer;
import io.domicile.core.runtime.Incarnations;
import io.domicile.core.state.Customers;
import io.domicile.core.state.Export;
import io.domicile.core.time.LocalClock;
import io.domicile.protocol.Deadlines;
import io.domicile.protocol.Digest;
import io.domicile.protocol.Limits;
import io.domicile.protocol.codec.ProtoWriter;
import io.domicile.protocol.codec.RequestView;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.protocol.wire.DeltaBase;
import io.domicile.protocol.wire.ExportCursor;
import io.domicile.protocol.wire.ExportPage;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.ScanResult;
import io.domicile.storage.ReadLimitException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Serves the pages of an {@link Export} to a client. A session keeps the export open between two requests. It may be
 * dropped at any time: the cursor lets any replica continue with a delta, or else start again.
 */
public final class ExportSessions {
    private static final int MAX_SESSIONS = 128;
    private static final long IDLE_TIMEOUT_MILLIS = 60_000;
    private static final int CHUNKS_PER_SCAN_PAGE = 2;

    /** An export ends once a page has all keys that changed since the previous one, so these pages are larger. */
    private static final int CHUNKS_PER_CHANGE_PAGE = 16;

    /** The changed keys of all sessions get this fraction of the checkpoint size, which follows the heap size. */
    private static final int MEMORY_DIVISOR = 4;

    /**
     * An open export.
     *
     * @param start the customer's state when {@code export} was opened
     */
    private record Session(Digest digest, Export export, DeltaBase start, long lastReadMillis) {}

    private final String jurisdiction;
    private final ShardSettings settings;
    private final LocalClock clock;
    private final RandomGenerator random;
    private final Incarnations incarnations;
    private final Customers customers;

    /** In the order of their last pages. */
    private final LinkedHashMap<Long, Session> sessionsByToken = new LinkedHashMap<>();

    private long readByteCount;

    public ExportSessions(
            String jurisdiction,
            ShardSettings settings,
            LocalClock clock,
            RandomGenerator random,
            Incarnations incarnations,
            Customers customers) {
        this.jurisdiction = jurisdiction;
        this.settings = settings;
        this.clock = clock;
        this.random = random;
        this.incarnations = incarnations;
        this.customers = customers;
    }

    /**
     * Writes the page that follows the request's cursor as a field of a {@link Response}.
     *
     * @throws ReadLimitException if the request has a read limit, and a page of that size is not the last
     */
    void writePage(OwnedCustomer customer, RequestView request, boolean includesIdempotencyKeys, ProtoWriter response) {
        ExportCursor cursor = request.getScan().parseExportCursor();
        long cutoffMillis = customer.getScanCutoffMillis();
        // Any page can be the last, whose version is that of the export.
        if (Deadlines.hasPassed(
                Deadlines.decodeFirstDeadline(customer.getHeader().getFirstDeadlineMillis()), cutoffMillis)) {
            throw new ExpiredRecordException(List.of());
        }
        int resultOffset = response.beginPaddedMessage(Response.SCAN_FIELD_NUMBER);
        int pageOffset = response.beginPaddedMessage(ScanResult.EXPORT_PAGE_FIELD_NUMBER);
        Session session = findSession(customer.getDigest(), cursor);
        if (session != null) {
            sessionsByToken.remove(cursor.getToken());
        } else {
            session = openSession(customer, cursor);
            if (includesIdempotencyKeys) {
                session.export().includeIdempotencyKeys(customer.getNextHeader().getWatermarkMillis());
            }
            response.writeBool(ExportPage.REOPENED_FIELD_NUMBER, cursor.hasBase());
            response.writeBool(
                    ExportPage.RESTARTED_FIELD_NUMBER,
                    cursor.hasBase() && !session.export().hasBase());
        }
        session.export().setExpiryCutoffMillis(cutoffMillis);
        writeMutations(session.export(), getScanPageBytes(request), response);
        response.writeVarint(
                ExportPage.VERSION_FIELD_NUMBER, customer.getHeader().getVersion());
        if (session.export().isComplete()) {
            session.export().close();
        } else if (request.computeReadLimit() > 0) {
            session.export().close();
            throw new ReadLimitException();
        } else {
            response.writeMessage(ExportPage.CURSOR_FIELD_NUMBER, suspendSession(session, cursor));
        }
        response.endPaddedMessage(pageOffset);
        response.endPaddedMessage(resultOffset);
    }

    /** Makes the reads that {@link #writePage} will probably make, without advancing a session. */
    void tryReads(RequestView request) {
        Digest digest = new Digest(request.getDigestHigh(), request.getDigestLow());
        ExportCursor cursor = request.getScan().parseExportCursor();
        Session session = findSession(digest, cursor);
        if (session != null) {
            session.export().tryScan(getScanPageBytes(request));
        } else {
            long minVersion = cursor.hasBase() ? cursor.getBase().getVersion() + 1 : 0;
            customers.tryScan(digest, ByteString.EMPTY, minVersion, getScanPageBytes(request));
        }
    }

    /** Returns the size of the records that all pages have read. */
    long getReadByteCount() {
        return readByteCount;
    }

    /** Drops the sessions that are idle, whose records were erased, or that exceed the memory limit. */
    void trimSessions() {
        if (sessionsByToken.isEmpty()) {
            return;
        }
        long remainingBytes = getMemoryLimitBytes();
        for (Session session : sessionsByToken.reversed().values()) {
            Export export = session.export();
            if (!export.isOpen()
                    || export.getMemoryBytes() > remainingBytes
                    || clock.getNowMillis() - session.lastReadMillis() >= IDLE_TIMEOUT_MILLIS) {
                export.close();
            } else {
                remainingBytes -= export.getMemoryBytes();
            }
        }
        sessionsByToken.values().removeIf(session -> !session.export().isOpen());
    }

    private @Nullable Session findSession(Digest digest, ExportCursor cursor) {
        Session session = sessionsByToken.get(cursor.getToken());
        return session != null
                        && session.digest().equals(digest)
                        && isOfCurrentHistory(cursor)
                        && session.export().isOpen()
                ? session
                : null;
    }

    private Session openSession(OwnedCustomer customer, ExportCursor cursor) {
        Digest digest = customer.getDigest();
        CustomerHeader header = customer.getAppliedHeader();
        DeltaBase base = cursor.getBase();
        boolean hasDelta = isOfCurrentHistory(cursor)
                && base.getSequence() <= header.getSequence()
                && customers.hasDelta(digest, base);
        Export export = Export.openExport(
                customers,
                digest,
                hasDelta ? new Export.Base(base.getSequence(), base.getVersion(), cursor.getEndKey()) : null);
        export.omitSystemKeys();
        DeltaBase start = DeltaBase.newBuilder()
                .setSequence(header.getSequence())
                .setVersion(header.getVersion())
                .setGeneration(header.getGeneration())
                .build();
        return new Session(digest, export, start, clock.getNowMillis());
    }

    /** Sequence numbers are local to a jurisdiction, and a recovery can discard changes that the client has read. */
    private boolean isOfCurrentHistory(ExportCursor cursor) {
        return cursor.getJurisdiction().equals(jurisdiction) && cursor.getIncarnation() == incarnations.getCurrent();
    }

    private void writeMutations(Export export, long scanPageBytes, ProtoWriter response) {
        long changePageBytes =
                Math.min((long) CHUNKS_PER_CHANGE_PAGE * settings.chunkBytes(), Limits.MAX_TRANSACTION_BYTES);
        int mutationsOffset = response.beginPaddedMessage(ExportPage.MUTATIONS_FIELD_NUMBER);
        try {
            long endOffset = response.getLength() + changePageBytes;
            readByteCount += export.readRecords(response, scanPageBytes);
            if (export.isScanned() || export.getMemoryBytes() > getMemoryLimitBytes() / MAX_SESSIONS) {
                int startOffset = response.getLength();
                export.readChangedRecords(response, endOffset);
                readByteCount += response.getLength() - startOffset;
            }
        } catch (RuntimeException e) {
            export.close();
            throw e;
        }
        response.endPaddedMessage(mutationsOffset);
    }

    /** Keeps an incomplete session for the next request, and returns the cursor of that request. */
    private ExportCursor suspendSession(Session session, ExportCursor previous) {
        Export export = session.export();
        ExportCursor.Builder cursor = previous.toBuilder()
                .setToken(random.nextLong())
                .setJurisdiction(jurisdiction)
                .setIncarnation(incarnations.getCurrent());
        // Until the delta has been scanned, the client has only what the previous cursor says.
        ByteString endKey = export.findEndKey();
        if (endKey != null) {
            cursor.setBase(session.start()).setEndKey(endKey);
        }
        sessionsByToken.put(
                cursor.getToken(), new Session(session.digest(), export, session.start(), clock.getNowMillis()));
        if (sessionsByToken.size() > MAX_SESSIONS) {
            sessionsByToken.pollFirstEntry().getValue().export().close();
        }
        return cursor.build();
    }

    private long getMemoryLimitBytes() {
        return settings.checkpointBytes() / MEMORY_DIVISOR;
    }

    private long getScanPageBytes(RequestView request) {
        long pageBytes = Math.min((long) CHUNKS_PER_SCAN_PAGE * settings.chunkBytes(), Limits.SCAN_PAGE_BYTES);
        return request.computeReadLimit() > 0 ? Math.min(pageBytes, request.computeReadLimit()) : pageBytes;
    }
}
