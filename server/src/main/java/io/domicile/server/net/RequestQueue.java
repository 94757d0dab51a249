package io.domicile.server.net;

import io.domicile.protocol.codec.MalformedMessageException;
import io.domicile.protocol.codec.ProtoReader;
import io.domicile.protocol.codec.RequestView;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.RequestFrame;
import io.domicile.transport.ConnectionListener;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;

/**
 * The encoded requests that wait in one session. They normally fit one reused array, in which a request is zeroed when it is
 * removed. A backlog continues in further arrays, and a large frame keeps its own.
 */
final class RequestQueue {
    private static final int REQUEST_TAG = (RequestFrame.REQUESTS_FIELD_NUMBER << 3) | ProtoReader.LENGTH_DELIMITED;
    private static final int SENT_MILLIS_TAG = (RequestFrame.SENT_MILLIS_FIELD_NUMBER << 3) | ProtoReader.VARINT;
    private static final int MAX_REQUESTS_PER_FRAME = 1 << 19;
    private static final int MAX_RETAINED_BYTES = ConnectionListener.MAX_SHARED_FRAME_BYTES;
    private static final byte[] EMPTY_ARRAY = new byte[0];

    private final ProtoReader reader = new ProtoReader();
    private final Slice slice = new Slice();

    /** The requests that follow those of {@link #array}. Each buffer holds them up to its position. */
    private final ArrayDeque<ByteBuffer> laterBuffers = new ArrayDeque<>(0);

    private int laterCapacityBytes;
    private byte[] array = EMPTY_ARRAY;
    private int startOffset;
    private int submittedOffset;
    private int decodedOffset;
    private int endOffset;
    private long sentMillis;

    /** Adds the requests of a {@link RequestFrame}, or adds none and throws {@link MalformedMessageException}. */
    void addFrame(Slice frame) {
        int byteCount = readFrameFields(frame);
        if (frame.getLength() > MAX_RETAINED_BYTES) {
            addBuffer(ByteBuffer.wrap(frame.getArray(), frame.getOffset(), byteCount)
                    .slice()
                    .position(byteCount));
        } else if (laterCapacityBytes > 0 || getByteCount() + byteCount > MAX_RETAINED_BYTES) {
            appendToLaterBuffer(frame, byteCount);
        } else {
            appendToArray(frame, byteCount);
        }
    }

    /** Returns the {@code sent_millis} of the last frame. */
    long getSentMillis() {
        return sentMillis;
    }

    boolean isEmpty() {
        return startOffset == endOffset;
    }

    /** Returns the memory that the waiting requests hold. The connection limit bounds an array that is retained. */
    int getChargedBytes() {
        return laterCapacityBytes + (array.length > MAX_RETAINED_BYTES ? array.length : getByteCount());
    }

    boolean hasUndecodedRequests() {
        return decodedOffset < endOffset;
    }

    /** Points {@code target} at the next request until {@link #finishBatch}, or throws {@link MalformedMessageException}. */
    void decodeNextRequest(RequestView target) {
        reader.wrap(slice.wrap(array, decodedOffset, endOffset - decodedOffset)).readTag();
        target.wrap(reader.readBytes(slice));
        decodedOffset = reader.getPosition();
    }

    /** Marks a decoded request, and all earlier ones, for removal. */
    void markSubmitted(RequestView request) {
        submittedOffset = request.getEncoded().getEndOffset();
    }

    /** Removes the submitted requests. The other decoded ones are decoded again in a later batch. */
    void finishBatch() {
        if (submittedOffset == endOffset && array.length > MAX_RETAINED_BYTES) {
            dropArray();
        }
        Arrays.fill(array, startOffset, submittedOffset, (byte) 0);
        if (submittedOffset < endOffset) {
            setRange(submittedOffset, endOffset);
        } else {
            setRange(0, 0);
            advanceIfEmpty();
        }
    }

    /** Drops all requests and arrays. */
    void clear() {
        laterBuffers.clear();
        laterCapacityBytes = 0;
        dropArray();
    }

    private void appendToLaterBuffer(Slice frame, int byteCount) {
        if (byteCount > 0) {
            if (laterBuffers.isEmpty() || laterBuffers.getLast().remaining() < byteCount) {
                addBuffer(ByteBuffer.allocate(MAX_RETAINED_BYTES));
            }
            laterBuffers.getLast().put(frame.getArray(), frame.getOffset(), byteCount);
        }
    }

    private void addBuffer(ByteBuffer buffer) {
        laterBuffers.add(buffer);
        laterCapacityBytes += buffer.capacity();
        advanceIfEmpty();
    }

    private void advanceIfEmpty() {
        if (laterCapacityBytes > 0 && isEmpty()) {
            ByteBuffer next = laterBuffers.remove();
            laterCapacityBytes -= next.capacity();
            array = next.array();
            setRange(next.arrayOffset(), next.arrayOffset() + next.position());
        }
    }

    private void appendToArray(Slice frame, int byteCount) {
        if (byteCount > array.length - endOffset) {
            resizeArray(getByteCount() + byteCount);
        }
        System.arraycopy(frame.getArray(), frame.getOffset(), array, endOffset, byteCount);
        endOffset += byteCount;
    }

    private void dropArray() {
        array = EMPTY_ARRAY;
        reader.clear();
        slice.clear();
        setRange(0, 0);
    }

    private int getByteCount() {
        return endOffset - startOffset;
    }

    /** Validates {@code frame}, sets {@link #sentMillis}, and returns the size of the requests at its start. */
    private int readFrameFields(Slice frame) {
        reader.wrap(frame);
        sentMillis = 0;
        try {
            for (int count = 0; reader.hasRemaining(); count++) {
                int byteCount = reader.getPosition() - frame.getOffset();
                int tag = reader.readTag();
                if (tag == SENT_MILLIS_TAG) {
                    sentMillis = reader.readVarint();
                    if (!reader.hasRemaining()) {
                        return byteCount;
                    }
                }
                if (tag != REQUEST_TAG) {
                    throw new MalformedMessageException("message " + count + " has an unexpected tag");
                }
                if (count == MAX_REQUESTS_PER_FRAME) {
                    throw new MalformedMessageException("the frame has more than " + count + " messages");
                }
                reader.skipField(REQUEST_TAG);
            }
            return frame.getLength();
        } finally {
            reader.clear();
        }
    }

    private void resizeArray(int requiredBytes) {
        int byteCount = getByteCount();
        byte[] resized = new byte[Math.min(requiredBytes + byteCount, MAX_RETAINED_BYTES)];
        System.arraycopy(array, startOffset, resized, 0, byteCount);
        dropArray();
        array = resized;
        setRange(0, byteCount);
    }

    private void setRange(int newStartOffset, int newEndOffset) {
        startOffset = newStartOffset;
        submittedOffset = newStartOffset;
        decodedOffset = newStartOffset;
        endOffset = newEndOffset;
    }
}
