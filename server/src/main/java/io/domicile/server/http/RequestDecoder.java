package io.domicile.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.DecoderResult;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpHeadersFactory;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.AsciiString;
import io.netty.util.ByteProcessor;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Decodes one request, and then no other until {@link #resumeDecoding}. It stops reading once further bytes arrive, which
 * costs two system calls. Pipelined requests therefore wait in the socket, or as the bytes of one read, and not as
 * objects of many times their size.
 */
final class RequestDecoder extends HttpRequestDecoder {
    static final int MAX_LINE_BYTES = 8 << 10;
    static final int MAX_HEADER_BYTES = 16 << 10;
    static final int MAX_HEADER_COUNT = 128;

    private static final HttpHeadersFactory HEADERS_FACTORY = new HttpHeadersFactory() {
        @Override
        public HttpHeaders newHeaders() {
            return new BoundedHeaders();
        }

        @Override
        public HttpHeaders newEmptyHeaders() {
            return new BoundedHeaders();
        }
    };

    private boolean isPaused;
    private boolean isDiscarding;
    private boolean isInBody;
    private boolean hasPartialHead;
    private boolean hasFoldedLine;
    private boolean hasPaddedKey;

    /** The array into which the superclass copies each line. It must not keep a request's ids and keys. */
    private byte[] lineBuffer = {};

    /** A header of four bytes becomes objects of more than 100. */
    private static final class BoundedHeaders extends DefaultHttpHeaders {
        @Override
        public HttpHeaders add(CharSequence name, Object value) {
            if (size() == MAX_HEADER_COUNT) {
                throw new TooLongFrameException();
            }
            return super.add(name, value);
        }
    }

    RequestDecoder() {
        super(new HttpDecoderConfig()
                .setMaxInitialLineLength(MAX_LINE_BYTES)
                .setMaxHeaderSize(MAX_HEADER_BYTES)
                .setHeadersFactory(HEADERS_FACTORY)
                .setTrailersFactory(HEADERS_FACTORY));
    }

    /** Continues with the next request. {@code context} is this decoder's. */
    void resumeDecoding(ChannelHandlerContext context) {
        isPaused = false;
        try {
            if (hasHeldInput()) {
                channelRead(context, Unpooled.EMPTY_BUFFER);
                context.fireChannelReadComplete();
            }
        } catch (Exception e) {
            context.fireExceptionCaught(e);
        }
    }

    boolean hasHeldInput() {
        return actualReadableBytes() > 0;
    }

    /** Returns whether a request has begun, and its head has not ended. Empty lines between requests do not count. */
    boolean hasPartialHead() {
        return hasPartialHead;
    }

    /** Drops the current request, and reads and drops all further input of {@code channel}. */
    void discardInput(Channel channel) {
        reset();
        isDiscarding = true;
        isPaused = false;
        channel.config().setAutoRead(true);
        ChannelHandlerContext context = channel.pipeline().context(this);
        // Not inside the decoder. The input that it holds would otherwise stay until more arrives.
        channel.eventLoop().execute(() -> {
            if (!context.isRemoved()) {
                resumeDecoding(context);
                resetSuperclass(context);
            }
        });
    }

    /** The superclass keeps the head of its request until it decodes after {@link #reset}. */
    private void resetSuperclass(ChannelHandlerContext context) {
        try {
            super.decode(context, Unpooled.EMPTY_BUFFER, new ArrayList<>());
        } catch (Exception e) {
            context.fireExceptionCaught(e);
        }
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) throws Exception {
        if (isDiscarding) {
            input.skipBytes(input.readableBytes());
        } else if (!isPaused) {
            int startIndex = input.readerIndex();
            hasPartialHead |= !isInBody && input.forEachByte(ByteProcessor.FIND_NON_CRLF) >= 0;
            super.decode(context, input, output);
            hasPartialHead &= output.isEmpty();
            checkRawHead(input, startIndex, output);
            Arrays.fill(lineBuffer, (byte) 0);
            isPaused = !output.isEmpty() && output.getLast() instanceof LastHttpContent;
        }
        if (isPaused && input.isReadable()) {
            context.channel().config().setAutoRead(false);
        }
    }

    /**
     * The superclass appends a line that starts with whitespace to the previous header, which would hide a condition, and it
     * trims values, which would merge idempotency keys. It consumes a head in whole lines, and no byte of the body in the same call.
     */
    private void checkRawHead(ByteBuf input, int startIndex, List<Object> output) {
        byte previous = '\n';
        int lineIndex = startIndex;
        for (int index = startIndex; !isInBody && index < input.readerIndex(); index++) {
            byte current = input.getByte(index);
            hasFoldedLine |= previous == '\n' && ClientDefects.isWhitespace(current);
            if (current == '\n') {
                hasPaddedKey |= ClientDefects.isPaddedKeyLine(input, lineIndex, index);
                lineIndex = index + 1;
            }
            previous = current;
        }
        for (Object message : output) {
            if (hasFoldedLine
                    && message instanceof HttpRequest request
                    && request.decoderResult().isSuccess()) {
                request.setDecoderResult(
                        DecoderResult.failure(new IllegalArgumentException("a header line is folded")));
            }
            if (hasPaddedKey && message instanceof HttpRequest request) {
                ClientDefects.markPaddedKey(request.headers());
                hasPaddedKey = false;
            }
            isInBody = !(message instanceof LastHttpContent);
        }
    }

    @Override
    protected String splitFirstWordInitialLine(byte[] line, int start, int length) {
        lineBuffer = line;
        return super.splitFirstWordInitialLine(line, start, length);
    }

    @Override
    protected AsciiString splitHeaderName(byte[] line, int start, int length) {
        lineBuffer = line;
        return super.splitHeaderName(line, start, length);
    }

    /** The superclass would request more input whenever a read has yielded no message. */
    @Override
    public void channelReadComplete(ChannelHandlerContext context) throws Exception {
        if (isPaused) {
            context.fireChannelReadComplete();
        } else {
            super.channelReadComplete(context);
        }
    }
}
