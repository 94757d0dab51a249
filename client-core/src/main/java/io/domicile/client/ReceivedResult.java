package io.domicile.client;

import io.domicile.client.internal.ResponseView;
import java.nio.ByteBuffer;

/** Presents a response to a {@link ResultListener}. */
record ReceivedResult(ResponseView response, String jurisdiction, RequestTrace trace) implements ResultView {
    @Override
    public long getVersion() {
        return response.getVersion();
    }

    @Override
    public boolean hasMore() {
        return response.getHasMore();
    }

    @Override
    public String getJurisdiction() {
        return jurisdiction;
    }

    @Override
    public RequestTrace getTrace() {
        return trace;
    }

    @Override
    public int getRecordCount() {
        return response.getRecords().getCount();
    }

    @Override
    public long getRecordVersion(int index) {
        return response.getRecords().getVersion(index);
    }

    @Override
    public ByteBuffer getKey(int index) {
        return response.getRecords().getKey(index);
    }

    @Override
    public ByteBuffer getValue(int index) {
        return response.getRecords().getValue(index);
    }
}
