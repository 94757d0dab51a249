package io.domicile.bench.check;

import io.domicile.client.RequestTrace;
import io.domicile.client.ResultView;
import io.domicile.client.ScanPage;
import java.nio.ByteBuffer;
import java.util.List;

/** A result from the region that {@code trace} names as the server. */
public record FixedResult(long version, List<ScanPage.Entry> records, boolean hasMore, RequestTrace trace)
        implements ResultView {
    @Override
    public long getVersion() {
        return version;
    }

    @Override
    public String getJurisdiction() {
        return trace.servedRegion().substring(0, 2);
    }

    @Override
    public RequestTrace getTrace() {
        return trace;
    }

    @Override
    public int getRecordCount() {
        return records.size();
    }

    @Override
    public long getRecordVersion(int index) {
        return records.get(index).version();
    }

    @Override
    public ByteBuffer getKey(int index) {
        return records.get(index).key().asReadOnlyByteBuffer();
    }

    @Override
    public ByteBuffer getValue(int index) {
        return records.get(index).value().asReadOnlyByteBuffer();
    }
}
