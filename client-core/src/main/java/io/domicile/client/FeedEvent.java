package io.domicile.client;

import io.domicile.protocol.Digest;
import java.time.Instant;
import java.util.List;
import java.util.Optional;

/** An event of a change feed. Those of one customer are in order. Times are in microseconds since the epoch. */
public sealed interface FeedEvent {
    /** Returns the customer's digest, which is its only name after its departure. */
    Digest digest();

    /** Returns the customer's version at {@link #time}. */
    long version();

    long time();

    /** Returns the earliest cut that includes this event. */
    default long getEffectiveTime() {
        return time();
    }

    /**
     * A put or a deletion.
     *
     * @param value empty for a deletion
     * @param deadline when the record expires; a later change then deletes it
     */
    record Mutation(Contents key, Optional<Contents> value, long version, Optional<Instant> deadline) {}

    /**
     * A transaction across customers.
     *
     * @param partCount the number of its changes
     * @param decisionTime when all of them take effect
     */
    record Transaction(String id, int partCount, long decisionTime) {}

    /** One committed write, or one part of a {@code transaction} across customers. */
    record Change(
            Digest digest,
            String customerId,
            long version,
            long time,
            List<Mutation> mutations,
            Optional<Transaction> transaction)
            implements FeedEvent {
        @Override
        public long getEffectiveTime() {
            return transaction.map(Transaction::decisionTime).orElse(time);
        }

        /** Omits the id. */
        @Override
        public String toString() {
            return "Change[digest=" + digest + ", version=" + version + ", time=" + time + "]";
        }
    }

    /**
     * One page of a customer's records as of {@code time}. The pages omit the records that a later change has written or deleted.
     *
     * <p>A page without a {@code customerId} has no records and time 0. It means that the customer cannot be read yet, for
     * example during a quarantine, and that another snapshot or a departure follows. For a damaged customer it is not a first page,
     * because a reader that returns to an earlier cursor after the repair gets changes instead.
     *
     * @param isFirst everything that earlier events have said about the customer must be discarded
     * @param completeTime on the last page: the changes up to this time supply all omitted records; otherwise 0
     */
    record Snapshot(
            Digest digest,
            Optional<String> customerId,
            long version,
            long time,
            List<Mutation> mutations,
            boolean isFirst,
            boolean isLast,
            long completeTime)
            implements FeedEvent {
        /** Omits the id. */
        @Override
        public String toString() {
            return "Snapshot[digest=" + digest + ", version=" + version + ", time=" + time + "]";
        }
    }

    /**
     * The feed may lack changes of the customer after {@code afterTime}, and up to {@code endTime}. A snapshot or a departure follows.
     * It needs {@link GapPolicy#ACCEPT}, and can overlap an earlier gap.
     */
    record Gap(Digest digest, long afterTime, long endTime, Cause cause) implements FeedEvent {
        /** With {@link #EXPIRED} and {@link #QUARANTINED}, the customer may have had no write in that period. */
        public enum Cause {
            /** The changes are older than the retention, or the feed was disabled. */
            EXPIRED,
            MOVED,
            ERASED,
            PURGED,
            /** The customer was quarantined, damaged on every replica, or refused during a restore. */
            QUARANTINED
        }

        /** Returns 0, since the versions of the missing changes are unknown. */
        @Override
        public long version() {
            return 0;
        }

        @Override
        public long time() {
            return endTime;
        }
    }

    /**
     * The customer has left the jurisdiction, or was erased. It can be repeated.
     *
     * @param destinationJurisdiction empty for an erasure
     */
    record Departure(Digest digest, long version, long time, Optional<String> destinationJurisdiction)
            implements FeedEvent {}
}
