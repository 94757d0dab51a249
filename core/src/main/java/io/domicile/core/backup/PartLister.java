package io.domicile.core.backup;

import io.domicile.protocol.Digest;
import io.domicile.protocol.HybridTimes;
import io.domicile.protocol.wire.BackupCustomer;
import io.domicile.protocol.wire.BackupPage;
import io.domicile.protocol.wire.BackupPart;
import io.domicile.protocol.wire.BackupQuery;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.protocol.wire.Move;
import io.domicile.protocol.wire.PartQuery;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.List;
import java.util.function.Supplier;

/** Asks a backup for its customers' parts of transactions across customers, as they relate to {@code time}. */
record PartLister(ShardSeeder.PageSource backup, long time) {
    private static final int MAX_OPEN_REQUEST_COUNT = 8;

    /** Receives the pages of a customer in order, but those of different customers interleaved. */
    interface Visitor {
        /** {@code summary} is the customer's first page, and is also the first {@code page}. */
        void visitPage(BackupCustomer summary, BackupCustomer page);
    }

    private record OpenRequest(Supplier<BackupPage> answer, BackupCustomer summary) {}

    static Digest getDigest(BackupCustomer customer) {
        return new Digest(customer.getDigestHigh(), customer.getDigestLow());
    }

    /** Returns when the customer has last left the jurisdiction or was erased, or 0. */
    static long findDepartureTime(CustomerHeader header) {
        return header.getPlacement().getMovesList().stream()
                .mapToLong(Move::getDepartureTime)
                .max()
                .orElse(0);
    }

    /** Returns a noun phrase for {@code part}, whose other customers have {@code counterpartNames}. */
    static String describePart(BackupPart part, List<String> counterpartNames) {
        String decisionTime = HybridTimes.formatTime(part.getDecisionTime());
        if (part.hasAfterTime()) {
            return "any transaction between %s and %s, for which the backup has no links"
                    .formatted(HybridTimes.formatTime(part.getAfterTime()), decisionTime);
        }
        return "the transaction of %s with %s"
                .formatted(
                        decisionTime,
                        part.getIsUnknown()
                                ? "customers whom the backup does not name"
                                : String.join(", ", counterpartNames));
    }

    /** A customer whose history is damaged is answered like one without a history. */
    BackupQuery.Builder createQuery(Digest first, Digest last, PartQuery.Builder parts) {
        return BackupQuery.newBuilder()
                .setTime(time)
                .setDigestHigh(first.high())
                .setDigestLow(first.low())
                .setLastDigestHigh(last.high())
                .setLastDigestLow(last.low())
                .setReplacesUnreadableCustomers(true)
                .setParts(parts);
    }

    /** Returns the pages of a customer as one, with its part of {@code decisionTime}, and with its id as the only record. */
    BackupCustomer readCounterpart(Digest digest, long decisionTime) {
        BackupCustomer.Builder merged = BackupCustomer.newBuilder();
        PartQuery.Builder parts =
                PartQuery.newBuilder().setAfterTime(decisionTime - 1).setEndTime(decisionTime);
        visitCustomers(
                List.of(createQuery(digest, digest, parts)
                        .setIncludesSystemRecords(true)
                        .build()),
                (_, page) -> (page.getFirst() ? merged.clear() : merged).mergeFrom(page));
        return merged.build();
    }

    void visitCustomers(Collection<BackupQuery> queries, Visitor visitor) {
        ArrayDeque<BackupQuery> unsent = new ArrayDeque<>(queries);
        ArrayDeque<OpenRequest> openRequests = new ArrayDeque<>();
        while (!unsent.isEmpty() || !openRequests.isEmpty()) {
            while (!unsent.isEmpty() && openRequests.size() < MAX_OPEN_REQUEST_COUNT) {
                openRequests.add(
                        new OpenRequest(backup.requestPage(unsent.remove()), BackupCustomer.getDefaultInstance()));
            }
            OpenRequest request = openRequests.remove();
            BackupPage page = request.answer.get();
            BackupCustomer summary = request.summary;
            for (BackupCustomer customer : page.getCustomersList()) {
                summary = customer.getFirst() ? customer : summary;
                visitor.visitPage(summary, customer);
            }
            if (page.hasNext()) {
                openRequests.add(new OpenRequest(backup.requestPage(page.getNext()), summary));
            }
        }
    }
}
