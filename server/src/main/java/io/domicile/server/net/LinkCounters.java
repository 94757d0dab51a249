package io.domicile.server.net;

import java.util.Map;

/** The event counts of one shard's peer links, or of its border links. */
final class LinkCounters {
    long sentFrames;
    long sentBytes;
    long droppedFrames;
    long malformedFrames;
    long deliveryTimeouts;
    long dials;

    void addToMap(String prefix, Map<String, Long> counters) {
        counters.put(prefix + "_link_sent_frames", sentFrames);
        counters.put(prefix + "_link_sent_bytes", sentBytes);
        counters.put(prefix + "_link_dropped_frames", droppedFrames);
        counters.put(prefix + "_link_malformed_frames", malformedFrames);
        counters.put(prefix + "_link_delivery_timeouts", deliveryTimeouts);
        counters.put(prefix + "_link_dials", dials);
    }
}
