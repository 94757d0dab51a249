package io.domicile.server.json;

import io.domicile.client.ScanQuery;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The JSON form of a batch of independent calls. */
@RefusesNull
public record BatchJson(List<CallJson> calls) {
    /** Either a {@code customer} with {@code operations} or a {@code scan}, or the {@code parts} of a transaction across customers. */
    public record CallJson(
            @Nullable String customer,
            @Nullable List<OperationJson> operations,
            @Nullable ScanJson scan,
            @Nullable List<PartsJson.PartJson> parts,
            @Nullable String idempotencyKey) {
        /** Generated clients send an empty array for an absent one. */
        public CallJson {
            operations = operations == null || operations.isEmpty() ? null : operations;
            parts = parts == null || parts.isEmpty() ? null : parts;
        }

        /** Returns the number of customers that the call addresses. */
        public int countCustomers() {
            return parts == null ? 1 : parts.size();
        }

        /** Omits the contents. */
        @Override
        public String toString() {
            return "CallJson";
        }
    }

    /** The query parameters of a scan. */
    public record ScanJson(
            @Nullable String prefix,
            @Nullable Integer limit,
            @Nullable Boolean reverse,
            @Nullable Boolean keysOnly,
            @Nullable String cursor) {
        /**
         * Returns the client's form of the scan.
         *
         * @throws DomicileException {@code invalid_argument} if {@code limit} or {@code cursor} is invalid
         */
        public ScanQuery convertToQuery() {
            ScanQuery query = ScanQuery.ofPrefix(Objects.requireNonNullElse(prefix, ""))
                    .withReverse(Boolean.TRUE.equals(reverse))
                    .withKeysOnly(Boolean.TRUE.equals(keysOnly));
            query = limit == null ? query : query.withLimit(limit);
            return cursor == null || cursor.isEmpty() ? query : ScanCursors.applyCursor(query, cursor);
        }

        /** Omits the contents. */
        @Override
        public String toString() {
            return "ScanJson";
        }
    }

    /** The outcomes of the calls, in their order. */
    public record OutcomesJson(List<OutcomeJson> outcomes) {}

    /** The HTTP status that the call would have had alone, and that response's body in one of the other fields. */
    public record OutcomeJson(
            int status,
            @Nullable TransactionResultJson transaction,
            @Nullable ScanPageJson scan,
            PartsJson.@Nullable ResultsJson transactionAcross,
            @Nullable ProblemJson error) {}
}
