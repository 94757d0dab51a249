package io.domicile.core.merge;

import io.domicile.core.state.Customers;
import io.domicile.protocol.Digest;
import io.domicile.protocol.wire.CopyRequest;
import io.domicile.protocol.wire.CopyRequestOrBuilder;
import io.domicile.protocol.wire.DeltaBase;
import io.domicile.storage.RecordStore;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.jspecify.annotations.Nullable;

/** Encodes the customers of a {@link CopyRequest}, without an object for each. */
public final class RequestedCustomers {
    private static final int DIGEST_HALF_COUNT = 2;
    private static final int STATE_NUMBER_COUNT = 3;

    private RequestedCustomers() {}

    public static boolean isValidRequest(CopyRequest request) {
        return request.getDigestHalvesCount() % DIGEST_HALF_COUNT == 0
                && request.getStateNumbersCount() == STATE_NUMBER_COUNT * countCustomers(request);
    }

    /** Adds a customer with its present state in {@code customers}. */
    static void addCustomer(CopyRequest.Builder request, Digest digest, Customers customers) {
        long sequence = customers.getUselessSequence(digest);
        DeltaBase base = sequence == 0 ? null : customers.findDeltaBase(digest);
        request.addDigestHalves(digest.high())
                .addDigestHalves(digest.low())
                .addStateNumbers(sequence)
                .addStateNumbers(base == null ? 0 : base.getVersion())
                .addStateNumbers(base == null ? 0 : Integer.toUnsignedLong(base.getGeneration()) + 1);
    }

    /** Returns a request for the customers from {@code firstIndex} on. */
    static CopyRequest.Builder copyRemainder(CopyRequestOrBuilder request, int firstIndex) {
        return CopyRequest.newBuilder()
                .addAllDigestHalves(request.getDigestHalvesList()
                        .subList(DIGEST_HALF_COUNT * firstIndex, request.getDigestHalvesCount()))
                .addAllStateNumbers(request.getStateNumbersList()
                        .subList(STATE_NUMBER_COUNT * firstIndex, request.getStateNumbersCount()));
    }

    static int countCustomers(CopyRequestOrBuilder request) {
        return request.getDigestHalvesCount() / DIGEST_HALF_COUNT;
    }

    static boolean containsCustomer(CopyRequest request, int fromIndex, int toIndex, Digest digest) {
        for (int index = fromIndex; index < toIndex; index++) {
            if (request.getDigestHalves(DIGEST_HALF_COUNT * index + 1) == digest.low()) {
                return true;
            }
        }
        return false;
    }

    /** Loads the index entries of the customers from {@code fromIndex} to {@code toIndex}, or to the last, into the CPU cache. */
    static void prefetchCustomers(CopyRequest request, int fromIndex, int toIndex, RecordStore store) {
        long[] digestHighs = new long[Math.min(toIndex, countCustomers(request)) - fromIndex];
        for (int offset = 0; offset < digestHighs.length; offset++) {
            digestHighs[offset] = request.getDigestHalves(DIGEST_HALF_COUNT * (fromIndex + offset));
        }
        store.prefetchHeaders(LongArrayList.wrap(digestHighs));
    }

    static Digest getDigest(CopyRequestOrBuilder request, int index) {
        return new Digest(
                request.getDigestHalves(DIGEST_HALF_COUNT * index),
                request.getDigestHalves(DIGEST_HALF_COUNT * index + 1));
    }

    /** Returns the highest sequence number of a copy that the requester would not install. */
    static long getSequence(CopyRequest request, int index) {
        return request.getStateNumbers(STATE_NUMBER_COUNT * index);
    }

    /** Returns null unless the requester can import a delta. */
    static @Nullable DeltaBase findBase(CopyRequest request, int index) {
        long generationPlusOne = request.getStateNumbers(STATE_NUMBER_COUNT * index + 2);
        return generationPlusOne == 0
                ? null
                : DeltaBase.newBuilder()
                        .setSequence(getSequence(request, index))
                        .setVersion(request.getStateNumbers(STATE_NUMBER_COUNT * index + 1))
                        .setGeneration((int) (generationPlusOne - 1))
                        .build();
    }
}
