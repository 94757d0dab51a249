package io.domicile.client;

import java.io.Serializable;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The path that a request took.
 *
 * @param servedRegion the region of the replica that gave the final response; null if the client decided the result
 * @param homeRegion the customer's home, if the final response confirmed residence
 * @param attemptCount how often the request itself was sent; probes do not count
 * @param probeCount how often the request waited for a residence probe
 * @param redirectRegions the regions of the replicas that redirected the request or its probe, in order (at most 16)
 */
public record RequestTrace(
        @Nullable String servedRegion,
        @Nullable String homeRegion,
        int attemptCount,
        int probeCount,
        List<String> redirectRegions)
        implements Serializable {
    static final RequestTrace NOT_SENT = new RequestTrace(null, null, 0, 0, List.of());
}
