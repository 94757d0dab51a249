package io.domicile.core.runtime;

import com.google.protobuf.ByteString;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The recent node reports that this shard, as the catalog's leader, had no disk space for. Its node's balancer reads them. */
public final class RefusedReports {
    private static final long RETENTION_MILLIS = 3_000;

    private record Report(ByteString value, long expiresAtMillis) {}

    private final Map<ByteString, Report> reportsByKey = new LinkedHashMap<>();
    private long lastExpiryMillis;

    public void putReport(ByteString key, ByteString value) {
        reportsByKey.put(key, new Report(value, lastExpiryMillis + RETENTION_MILLIS));
    }

    public void expireReports(long nowMillis) {
        lastExpiryMillis = nowMillis;
        reportsByKey.values().removeIf(report -> report.expiresAtMillis <= nowMillis);
    }

    public List<ByteString> listReports() {
        return reportsByKey.values().stream().map(Report::value).toList();
    }
}
