package io.domicile.cli.transfer;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import io.domicile.protocol.wire.StoredRecord;
import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import javax.crypto.Cipher;
import javax.crypto.CipherInputStream;
import javax.crypto.CipherOutputStream;
import javax.crypto.spec.IvParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/**
 * A temporary file of sorted runs of mutations. It has no name, and is encrypted with a key that only this object has,
 * so the disk keeps no contents that an erasure would miss.
 */
final class SpillFile implements Closeable {
    private static final int BUFFER_BYTES = 16 << 10;
    private static final int AES_BLOCK_BYTES = 16;
    private static final int AES_KEY_BYTES = 32;

    private record Run(int index, long offset, int mutationCount) {}

    private final FileChannel channel;
    private final SecretKeySpec secretKey;
    private final List<Run> runs = new ArrayList<>();

    /** Reads one run. It holds no value, so that a merge of many runs needs little memory. */
    final class RunReader {
        private final Run run;
        private final CodedInputStream input;
        private int readCount;
        private ByteString key = ByteString.EMPTY;

        private RunReader(Run run) {
            this.run = run;
            input = CodedInputStream.newInstance(new CipherInputStream(
                    new BufferedInputStream(new PositionedInput(run.offset()), BUFFER_BYTES),
                    createCipher(Cipher.DECRYPT_MODE, run)));
        }

        /** Returns the number of runs that were written before this one. */
        int getRunIndex() {
            return run.index();
        }

        ByteString getKey() {
            return key;
        }

        /** Returns false at the end of the run. Otherwise {@link #readMutation} must precede the next call. */
        boolean readKey() throws IOException {
            if (readCount == run.mutationCount()) {
                return false;
            }
            readCount++;
            key = input.readBytes();
            return true;
        }

        StoredRecord readMutation() throws IOException {
            return StoredRecord.parseFrom(input.readByteArray());
        }
    }

    /** Reads the channel from a position of its own, in blocks. */
    private final class PositionedInput extends InputStream {
        private long position;

        PositionedInput(long position) {
            this.position = position;
        }

        @Override
        public int read() throws IOException {
            byte[] bytes = readNBytes(1);
            return bytes.length == 0 ? -1 : Byte.toUnsignedInt(bytes[0]);
        }

        @Override
        public int read(byte[] bytes, int offset, int length) throws IOException {
            int byteCount = channel.read(ByteBuffer.wrap(bytes, offset, length), position);
            position += Math.max(byteCount, 0);
            return byteCount;
        }
    }

    SpillFile(Path directory) throws IOException {
        // On Linux, DELETE_ON_CLOSE unlinks the file when it is opened, so a killed process leaves none behind.
        channel = FileChannel.open(
                Files.createTempFile(directory, "domicile-export-", ".tmp"),
                StandardOpenOption.READ,
                StandardOpenOption.WRITE,
                StandardOpenOption.DELETE_ON_CLOSE);
        byte[] keyBytes = new byte[AES_KEY_BYTES];
        new SecureRandom().nextBytes(keyBytes);
        secretKey = new SecretKeySpec(keyBytes, "AES");
    }

    /** {@code mutations} are in the order of their keys, and have no key twice. */
    void appendRun(Collection<StoredRecord> mutations) throws IOException {
        Run run = new Run(runs.size(), channel.position(), mutations.size());
        runs.add(run);
        // Counter mode holds no bytes back, so the stream, which would close the channel, needs only a flush.
        CodedOutputStream output = CodedOutputStream.newInstance(
                new CipherOutputStream(Channels.newOutputStream(channel), createCipher(Cipher.ENCRYPT_MODE, run)),
                BUFFER_BYTES);
        for (StoredRecord mutation : mutations) {
            output.writeBytesNoTag(mutation.getKey());
            output.writeMessageNoTag(mutation);
        }
        output.flush();
    }

    List<RunReader> openRuns() {
        return runs.stream().map(RunReader::new).toList();
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }

    /** The index of the run is the high part of the counter, so no two runs share a part of the key stream. */
    private Cipher createCipher(int mode, Run run) {
        try {
            Cipher cipher = Cipher.getInstance("AES/CTR/NoPadding");
            cipher.init(
                    mode,
                    secretKey,
                    new IvParameterSpec(ByteBuffer.allocate(AES_BLOCK_BYTES)
                            .putInt(run.index())
                            .array()));
            return cipher;
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("the JDK lacks AES in counter mode", e);
        }
    }
}
