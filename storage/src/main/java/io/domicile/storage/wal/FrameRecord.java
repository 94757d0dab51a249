package io.domicile.storage.wal;

import com.google.protobuf.ByteString;
import io.domicile.storage.WriteAheadLog.Contents;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * One record of a frame. The encoding is the length of {@code bytes} (4 bytes), then {@code bytes}. If the length has
 * {@link #HAS_CONTENTS}, the length (4 bytes), the checksum (4 bytes) and the bytes of the contents follow. An erasure
 * overwrites that checksum and those bytes with zeros.
 */
record FrameRecord(ByteString bytes, @Nullable Contents contents) {
    static final int HAS_CONTENTS = Integer.MIN_VALUE;

    static int computeChecksum(ByteString contents) {
        CRC32C checksum = new CRC32C();
        contents.asReadOnlyByteBufferList().forEach(checksum::update);
        return (int) checksum.getValue();
    }

    int getSizeBytes() {
        return bytes.size() + (contents == null ? 0 : contents.bytes().size());
    }

    int getEncodedBytes() {
        return getSizeBytes() + (contents == null ? 1 : 3) * Integer.BYTES;
    }
}
