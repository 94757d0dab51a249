package io.domicile.server.http;

import io.domicile.client.DomicileException;
import io.domicile.client.ErrorCode;
import io.domicile.server.http.CustomerScanner.NamedCustomer;
import io.netty.channel.Channel;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps an incomplete request body from holding a customer's contents after {@code done}. The customers that the path or the body
 * names are probed, and any other bytes have a deadline within the residence window. It runs on the channel's event loop.
 */
@SuppressWarnings("FutureReturnValueIgnored") // The tasks have no result.
final class UploadWatch {
    /** Bytes without a customer are refused at this many consecutive checks. */
    private static final int MAX_UNNAMED_CHECKS = 3;

    static final long MAX_UNNAMED_MILLIS = MAX_UNNAMED_CHECKS * DepartureWatcher.PROBE_INTERVAL_MILLIS;

    private final Channel channel;
    private final DepartureWatcher departures;
    private final Consumer<DomicileException> refusalListener;
    private final Endpoint endpoint;
    private final Map<Integer, DomicileException> denialsByCallIndex = new HashMap<>();

    /** Null after {@link #close}. */
    private @Nullable RequestBody body;

    /** Null before the first check, which most bodies do not reach. */
    private @Nullable CustomerScanner scanner;

    private int unnamedOffset = CustomerScanner.NO_OFFSET;
    private int unnamedCheckCount;

    /** {@code refusalListener} must end the request, and call {@link #close}. */
    UploadWatch(
            Channel channel,
            DepartureWatcher departures,
            RequestHead head,
            RequestBody body,
            Consumer<DomicileException> refusalListener) {
        this.channel = channel;
        this.departures = departures;
        this.endpoint = head.getEndpoint();
        this.body = body;
        this.refusalListener = refusalListener;
        if (endpoint == Endpoint.PUT_RECORD || endpoint == Endpoint.TRANSACT) {
            departures.watchUpload(
                    channel,
                    head.getCustomerId(),
                    DepartureWatcher.PROBE_INTERVAL_MILLIS,
                    this::isClosed,
                    refusalListener);
        } else if (endpoint != Endpoint.ADMINISTER) {
            scheduleCheck();
        }
    }

    /** Closes the watch of a complete body. Returns the errors of the calls of a batch that it has turned into empty objects. */
    Map<Integer, DomicileException> finishBody() {
        if (body != null && scanner != null && !denialsByCallIndex.isEmpty()) {
            scanner.scanBytes(body.getArray(), body.getLength());
        }
        close();
        return denialsByCallIndex;
    }

    void close() {
        body = null;
    }

    private boolean isClosed() {
        return body == null;
    }

    private void scheduleCheck() {
        channel.eventLoop().schedule(this::checkBody, DepartureWatcher.PROBE_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    }

    private void checkBody() {
        if (body == null) {
            return;
        }
        int newOffset = 0;
        if (endpoint == Endpoint.RUN_BATCH || endpoint == Endpoint.TRANSACT_ACROSS) {
            scanner = scanner != null ? scanner : new CustomerScanner();
            List<NamedCustomer> customers = scanner.scanBytes(body.getArray(), body.getLength());
            newOffset = scanner.getUnnamedOffset();
            customers.forEach(this::watchCustomer);
        }
        unnamedCheckCount = newOffset == unnamedOffset ? unnamedCheckCount + 1 : 1;
        unnamedOffset = newOffset;
        if (unnamedOffset == CustomerScanner.NO_OFFSET || unnamedCheckCount < MAX_UNNAMED_CHECKS) {
            scheduleCheck();
            return;
        }
        refusalListener.accept(new DomicileException(
                ErrorCode.UNAVAILABLE,
                scanner == null
                        ? "the request body is incomplete after %d ms, so the request was not executed"
                                .formatted(MAX_UNNAMED_MILLIS)
                        : "a call or part has named no customer within %d ms, so the request was not executed; send field 'customer' first"
                                .formatted(MAX_UNNAMED_MILLIS)));
    }

    private void watchCustomer(NamedCustomer customer) {
        int index = customer.elementIndex();
        boolean isPart = customer.isPart() || endpoint == Endpoint.TRANSACT_ACROSS;
        departures.watchUpload(
                channel,
                customer.customerId(),
                /* delayMillis= */ 0,
                () -> isClosed() || denialsByCallIndex.containsKey(index),
                denial -> denyElement(index, isPart ? convertPartDenial(denial) : denial));
    }

    /** An earlier attempt may have committed before the departure, which only the whole transaction could tell. */
    private static DomicileException convertPartDenial(DomicileException denial) {
        return new DomicileException(
                ErrorCode.UNAVAILABLE,
                "the transaction was not executed, because its upload took over %d ms and a part's customer is not resident (%s)"
                        .formatted(
                                DepartureWatcher.PROBE_INTERVAL_MILLIS,
                                denial.getCode().getCodeName()));
    }

    private void denyElement(int index, DomicileException denial) {
        if (endpoint == Endpoint.TRANSACT_ACROSS) {
            refusalListener.accept(denial);
        } else if (body != null && scanner != null) {
            denialsByCallIndex.put(index, denial);
            scanner.blankElement(body.getArray(), index);
        }
    }
}
