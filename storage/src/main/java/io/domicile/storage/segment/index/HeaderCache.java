package io.domicile.storage.segment.index;

import com.google.protobuf.InvalidProtocolBufferException;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.storage.segment.file.SalvageReader;
import io.domicile.storage.segment.format.SegmentStoreSettings;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Keeps headers in their index entries, as counters and a template with all other fields. A write changes only the
 * counters, so it creates no long-lived object. Customers without moves share a few templates, which always stay in
 * memory. The other templates are evicted in FIFO order.
 */
public final class HeaderCache {
    /** Each template is allowed this many bytes of {@link SegmentStoreSettings#cacheBytes}, in addition to extents. */
    private static final int CACHE_BYTES_PER_TEMPLATE = 512;

    private static final int MAX_SHARED_TEMPLATES = 4096;

    private final Map<CustomerHeader, CustomerHeader> sharedTemplates = new HashMap<>();

    /** One element for each time that a customer got a template of its own. */
    private final Queue<Customer> evictionQueue = new ArrayDeque<>();

    private final long capacity;

    public HeaderCache(SegmentStoreSettings settings) {
        capacity = settings.cacheBytes() / CACHE_BYTES_PER_TEMPLATE;
    }

    /** Returns the header of a customer that is present, or null if only its descriptor has it. */
    public static @Nullable CustomerHeader findHeader(Customer customer) {
        CustomerHeader template = customer.headerTemplate;
        return template == null
                ? null
                : template.toBuilder()
                        .setSequence(customer.sequence)
                        .setVersion(customer.version)
                        .setWatermarkMillis(customer.watermarkMillis)
                        .setLatestRequestMillis(customer.latestRequestMillis)
                        .setClockReading(customer.clockReading)
                        .build();
    }

    /** Returns the header of a customer that is present, from its descriptor if the template was evicted. */
    public CustomerHeader loadHeader(Customer customer, SalvageReader reader) {
        CustomerHeader header = findHeader(customer);
        if (header == null) {
            header = Objects.requireNonNull(
                    reader.readDescriptor(customer.descriptor).header());
            putHeader(customer, header);
        }
        return header;
    }

    /** Sets the customer's header. It is not evicted while the customer has unsaved changes. */
    public void putHeader(Customer customer, CustomerHeader header) {
        customer.present = true;
        customer.generation = header.getGeneration();
        customer.sequence = header.getSequence();
        customer.version = header.getVersion();
        customer.watermarkMillis = header.getWatermarkMillis();
        customer.latestRequestMillis = header.getLatestRequestMillis();
        customer.clockReading = header.getClockReading();
        CustomerHeader template = header.toBuilder()
                .clearSequence()
                .clearVersion()
                .clearWatermarkMillis()
                .clearLatestRequestMillis()
                .clearClockReading()
                .build();
        if (Objects.equals(template, customer.headerTemplate)) {
            return;
        }
        CustomerHeader sharedTemplate = findSharedTemplate(template);
        if (sharedTemplate == null
                && isShareable(template)
                && sharedTemplates.size() < Math.min(capacity, MAX_SHARED_TEMPLATES)) {
            sharedTemplates.put(template, template);
            sharedTemplate = template;
        }
        customer.headerTemplate = sharedTemplate != null ? sharedTemplate : copyTemplate(template);
        if (sharedTemplate == null) {
            evictionQueue.add(customer);
            // A second attempt makes up for the customers that could not be evicted earlier.
            evictOldest();
            evictOldest();
        }
    }

    private void evictOldest() {
        if (evictionQueue.size() <= capacity) {
            return;
        }
        Customer customer = evictionQueue.remove();
        if (customer.hasPendingChanges() || customer.flushing != null) {
            evictionQueue.add(customer);
        } else if (customer.headerTemplate != null && findSharedTemplate(customer.headerTemplate) == null) {
            customer.headerTemplate = null;
        }
    }

    private @Nullable CustomerHeader findSharedTemplate(CustomerHeader template) {
        return isShareable(template) ? sharedTemplates.get(template) : null;
    }

    /** The byte fields of a move may share the array of the log entry that held them, which has contents too. */
    private static CustomerHeader copyTemplate(CustomerHeader template) {
        try {
            return CustomerHeader.parseFrom(template.toByteArray());
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("An encoded header does not decode", e);
        }
    }

    private static boolean isShareable(CustomerHeader template) {
        return template.getPlacement().getMovesCount() == 0
                && template.getPlacement().getStream() == 0;
    }
}
