package io.domicile.core.request;

import io.domicile.core.command.ResponseWriter;
import io.domicile.core.runtime.Counter;
import io.domicile.core.runtime.Counters;
import io.domicile.core.runtime.LocalShard;
import io.domicile.core.runtime.StackTraces;
import io.domicile.storage.DamagedCustomerException;
import io.domicile.storage.NotLoadedException;
import java.io.UncheckedIOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps an unexpected exception of a request that has changed nothing from stopping the node. The next leader has the same records, so
 * one of them could otherwise stop a whole jurisdiction.
 */
final class RequestExceptions {
    private static final Logger LOG = LoggerFactory.getLogger(RequestExceptions.class);

    private final LocalShard localShard;
    private final Counters counters;
    private final ResponseWriter responses;

    RequestExceptions(LocalShard localShard, Counters counters, ResponseWriter responses) {
        this.localShard = localShard;
        this.counters = counters;
        this.responses = responses;
    }

    /** Logs and counts {@code exception}. Throws it instead if it is damage, a miss of the page cache, an I/O error or a failed invariant. */
    void containException(RuntimeException exception) {
        if (exception instanceof DamagedCustomerException
                || exception instanceof UncheckedIOException
                || exception instanceof IllegalStateException) {
            throw exception;
        }
        responses.discardResponse();
        if (exception instanceof NotLoadedException) {
            throw exception;
        }
        counters.count(Counter.REQUEST_EXCEPTIONS);
        long count = counters.getCount(Counter.REQUEST_EXCEPTIONS);
        // Clients repeat the request, so only the counts that are powers of two are logged.
        if (Long.bitCount(count) == 1) {
            LOG.error(
                    "Shard {} has failed {} requests with an unexpected exception; please report this one: {}",
                    localShard,
                    count,
                    StackTraces.describeWithoutContents(exception));
        }
    }
}
