package io.domicile.cli.transfer;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.google.protobuf.ByteString;
import io.domicile.client.DomicileClient;
import io.domicile.protocol.Digest;
import io.domicile.protocol.FeatureSet;
import io.domicile.server.json.RefusesNull;
import java.util.Base64;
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
 * @param idempotencyKeysBase64 like {@code idempotencyKeys}, for keys that are not UTF-8
 * @param singleCustomerKeysBase64 like {@code singleCustomerKeys}, for keys that are not UTF-8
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
            "idempotency_keys_base64",
            "single_customer_keys_base64",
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
        @Nullable List<String> idempotencyKeysBase64,
        @Nullable List<String> singleCustomerKeysBase64,
        @Nullable Boolean moreKeys,
        @Nullable String digest) {
    /** Returns whether all nodes of the jurisdiction of {@code client} store the idempotency keys of a line, with no rollback to follow. */
    static boolean supportsIdempotencyKeys(DomicileClient client) {
        return isLevelActive(client, FeatureSet.RELEASE_0_5_LEVEL);
    }

    static boolean isLevelActive(DomicileClient client, int featureLevel) {
        int activeLevel = client.getTopology()
                .findJurisdiction(client.getJurisdiction())
                .orElseThrow()
                .features()
                .active()
                .level();
        return activeLevel >= featureLevel;
    }

    /** Returns a line without a record. */
    static RecordLine createKeylessLine(String customer, String home, @Nullable Boolean pinned, boolean hasMoreKeys) {
        return new RecordLine(
                customer,
                home,
                null,
                null,
                null,
                null,
                null,
                pinned,
                null,
                null,
                null,
                null,
                hasMoreKeys ? true : null,
                null);
    }

    RecordLine copyWithIdempotencyKeys(
            List<ByteString> keys, List<ByteString> singleKeys, @Nullable Digest customerDigest) {
        return new RecordLine(
                customer,
                home,
                key,
                value,
                valueBase64,
                version,
                expiresAt,
                pinned,
                encodeKeys(keys, /* isText= */ true),
                encodeKeys(singleKeys, /* isText= */ true),
                encodeKeys(keys, /* isText= */ false),
                encodeKeys(singleKeys, /* isText= */ false),
                moreKeys,
                customerDigest == null ? null : customerDigest.toString());
    }

    /** Returns the UTF-8 elements of {@code keys} if {@code isText}, and else the others in base64. Returns null for none. */
    private static @Nullable List<String> encodeKeys(List<ByteString> keys, boolean isText) {
        List<String> elements = keys.stream()
                .filter(key -> key.isValidUtf8() == isText)
                .map(key -> isText ? key.toStringUtf8() : Base64.getEncoder().encodeToString(key.toByteArray()))
                .toList();
        return elements.isEmpty() ? null : elements;
    }

    /** Omits the contents. */
    @Override
    public String toString() {
        return "RecordLine";
    }
}
