package io.domicile.cli.transfer;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import io.domicile.client.DomicileClient;
import io.domicile.protocol.Digest;
import io.domicile.protocol.FeatureSet;
import io.domicile.server.json.RefusesNull;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One line of an import or export file. Without {@code key}, it only creates the customer.
 *
 * @param home where a missing customer is created; the line is never sent to another jurisdiction than this region's
 * @param value UTF-8 text
 * @param version written by an export; only a restore reads it, because the cluster assigns versions
 * @param expiresAt the deadline of the record, in RFC 3339 format
 * @param pinned if true, the customer is pinned to {@code home}
 * @param idempotencyKeys keys that the customer has used, whichever records they have written
 * @param singleCustomerKeys further such keys, of which none is that of a transaction across customers
 * @param moreKeys if true, a later line has idempotency keys of the customer
 * @param digest written with the keys; it tells a restore whether the versions are those of its customer and cluster
 */
@RefusesNull(
        except = {
            "value",
            "value_base64",
            "version",
            "expires_at",
            "pinned",
            "idempotency_keys",
            "single_customer_keys",
            "more_keys",
            "digest",
            "_id"
        })
@JsonIgnoreProperties("_id") // mongoexport writes it in every line.
record RecordLine(
        String customer,
        @Nullable String home,
        @Nullable String key,
        @Nullable String value,
        @Nullable String valueBase64,
        @Nullable Long version,
        @Nullable String expiresAt,
        @Nullable Boolean pinned,
        @Nullable List<String> idempotencyKeys,
        @Nullable List<String> singleCustomerKeys,
        @Nullable Boolean moreKeys,
        @Nullable String digest) {
    /** Returns whether all nodes of the jurisdiction of {@code client} store the idempotency keys of a line, with no rollback to follow. */
    static boolean supportsIdempotencyKeys(DomicileClient client) {
        int activeLevel = client.getTopology()
                .findJurisdiction(client.getJurisdiction())
                .orElseThrow()
                .features()
                .active()
                .level();
        return activeLevel >= FeatureSet.RELEASE_0_5_LEVEL;
    }

    /** Returns a line without a record. */
    static RecordLine createKeylessLine(String customer, String home, @Nullable Boolean pinned, boolean hasMoreKeys) {
        return new RecordLine(
                customer, home, null, null, null, null, null, pinned, null, null, hasMoreKeys ? true : null, null);
    }

    RecordLine copyWithIdempotencyKeys(List<String> keys, List<String> singleKeys, @Nullable Digest customerDigest) {
        return new RecordLine(
                customer,
                home,
                key,
                value,
                valueBase64,
                version,
                expiresAt,
                pinned,
                keys.isEmpty() ? null : keys,
                singleKeys.isEmpty() ? null : singleKeys,
                moreKeys,
                customerDigest == null ? null : customerDigest.toString());
    }

    /** Omits the contents. */
    @Override
    public String toString() {
        return "RecordLine";
    }
}
