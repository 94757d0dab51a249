package io.domicile.client.internal;

import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One request across all its attempts. A subclass receives the result. Only the core's thread may use it. */
public abstract class Call {
    /** The value of a region index or node id that is not known. */
    public static final int NONE = -1;

    private static final int MAX_RECORDED_REDIRECTS = 16;

    Request request;

    /** The shard that an operator request addresses; null for a customer request. */
    final @Nullable ShardAddress target;

    int servedRegion = NONE;
    int attemptCount;
    int probeCount;
    private List<Integer> redirectRegions = List.of();

    /** Creates a call for a customer. The core sets the call id, the request id and the routing fields. */
    protected Call(Request request) {
        this(request, null);
    }

    /** Creates a call for one shard, or for a customer if {@code target} is null. */
    protected Call(Request request, @Nullable ShardAddress target) {
        this.request = request;
        this.target = target;
    }

    /** Called exactly once, with a result or a failure but never a redirect. It may submit further calls. */
    protected abstract void complete(Response response);

    /** Returns the index of the region that gave the final response, or {@link #NONE}. */
    public final int getServedRegion() {
        return servedRegion;
    }

    public final int getAttemptCount() {
        return attemptCount;
    }

    public final int getProbeCount() {
        return probeCount;
    }

    /** Returns the indexes of the regions that redirected this call or its probes. */
    public final List<Integer> getRedirectRegions() {
        return redirectRegions;
    }

    final void recordRedirect(int region) {
        if (redirectRegions.isEmpty()) {
            redirectRegions = new ArrayList<>(2);
        }
        if (redirectRegions.size() < MAX_RECORDED_REDIRECTS) {
            redirectRegions.add(region);
        }
    }
}
