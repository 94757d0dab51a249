package io.domicile.core.command;

import io.domicile.core.host.Responder;
import io.domicile.core.runtime.Incarnations;
import io.domicile.core.state.Completion;
import io.domicile.core.state.Customers;
import io.domicile.core.time.LocalClock;
import io.domicile.protocol.codec.ProtoWriter;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.Placement;
import io.domicile.protocol.wire.Response;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Encodes a shard's responses, one at a time, in a buffer that is zeroed after each. */
public final class ResponseWriter {
    private final Incarnations incarnations;
    private final ProtoWriter fields = new ProtoWriter();
    private long sentByteCount;
    private long deferredBytes;

    public ResponseWriter(Incarnations incarnations) {
        this.incarnations = incarnations;
    }

    /** Returns the empty buffer for the fields of a response. The caller then sends or discards it. */
    public ProtoWriter beginResponse() {
        if (fields.getLength() != 0) {
            throw new IllegalStateException("the previous response was neither sent nor discarded");
        }
        return fields;
    }

    /** Adds the confirmation of residence to the open response. */
    public void markResidence(Placement placement) {
        fields.writeBool(Response.RESIDENT_FIELD_NUMBER, Customers.isResident(placement));
        fields.writeVarint(Response.HOME_FIELD_NUMBER, placement.getHome());
    }

    /** Sends the open response. */
    public void sendResponse(Responder responder, long callId) {
        fields.writeVarint(Response.CALL_ID_FIELD_NUMBER, callId);
        fields.writeVarint(Response.INCARNATION_FIELD_NUMBER, incarnations.getCurrent());
        sentByteCount += fields.getLength();
        responder.respond(fields.getSlice());
        fields.clear();
    }

    public void sendResponse(Responder responder, long callId, Response.Builder response) {
        beginResponse().writeFields(response.build());
        sendResponse(responder, callId);
    }

    /**
     * Removes the open response. The result sends it after a commit, and otherwise sends {@code failure}.
     *
     * @param commitTimer measures the response's {@code commit_millis}, or is null for none
     */
    Completion deferResponse(Responder responder, long callId, Response failure, @Nullable LocalClock commitTimer) {
        long startMillis = commitTimer == null ? 0 : commitTimer.getNowMillis();
        byte[] encoded = fields.getSlice().toByteArray();
        fields.clear();
        deferredBytes += encoded.length;
        return committed -> {
            deferredBytes -= encoded.length;
            if (committed) {
                beginResponse().writeRawBytes(new Slice().wrap(encoded));
                if (commitTimer != null) {
                    fields.writeVarint(Response.COMMIT_MILLIS_FIELD_NUMBER, commitTimer.getNowMillis() - startMillis);
                }
            } else {
                beginResponse().writeFields(failure);
            }
            sendResponse(responder, callId);
        };
    }

    /** Returns the size of the responses that {@link #deferResponse} retains. */
    public long getDeferredBytes() {
        return deferredBytes;
    }

    public long getSentByteCount() {
        return sentByteCount;
    }

    public void discardResponse() {
        fields.clear();
    }

    /** Returns an action that answers the call now or later. */
    public Consumer<Response.Builder> bindCall(Responder responder, long callId) {
        return response -> sendResponse(responder, callId, response);
    }
}
