package io.domicile.server;

import io.domicile.protocol.Digester;
import io.domicile.protocol.Requests;
import io.domicile.protocol.codec.RequestView;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import org.jspecify.annotations.Nullable;

/**
 * Checks that a request which stores a customer id addresses that customer. A shard decides by the id whether it is the
 * issuer, but has no cluster secret to compute the digest. Not thread-safe.
 */
record CustomerIdVerifier(Digester digester) {
    /** Returns the refusal of {@code request}, or null. */
    @Nullable
    Response findRefusal(RequestView request) {
        if (request.getCommandCase() != Request.CommandCase.CREATE_CUSTOMER && !request.hasRestoreRecords()) {
            return null;
        }
        Request message = request.toMessage();
        String customerId = message.hasCreateCustomer()
                ? message.getCreateCustomer().getCustomerId()
                : message.getRestoreRecords().getCustomerId();
        // The shard refuses an invalid id with the reason.
        if (Requests.validateCustomerId(customerId) != null
                || (digester.computeDigest(customerId).equals(Requests.getDigest(message))
                        && customerId.startsWith(message.getIssuer() + ":"))) {
            return null;
        }
        return Response.newBuilder()
                .setCallId(request.getCallId())
                .setFailure(Requests.reportInvalid("the digest or the issuer does not belong to customer_id"))
                .build();
    }
}
