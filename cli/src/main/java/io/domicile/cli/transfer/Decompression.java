package io.domicile.cli.transfer;

import static org.apache.commons.compress.compressors.CompressorStreamFactory.BZIP2;
import static org.apache.commons.compress.compressors.CompressorStreamFactory.GZIP;
import static org.apache.commons.compress.compressors.CompressorStreamFactory.LZ4_FRAMED;
import static org.apache.commons.compress.compressors.CompressorStreamFactory.XZ;
import static org.apache.commons.compress.compressors.CompressorStreamFactory.ZSTANDARD;

import io.domicile.cli.console.CommandException;
import io.domicile.cli.console.Console;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.Set;
import org.apache.commons.compress.compressors.CompressorException;
import org.apache.commons.compress.compressors.CompressorStreamFactory;
import org.apache.commons.io.input.ProxyInputStream;

/** Opens an import file, which may be compressed. */
final class Decompression {
    /** The signatures of the library's other formats can also start a text. */
    private static final Set<String> FORMATS = Set.of(GZIP, BZIP2, XZ, ZSTANDARD, LZ4_FRAMED);

    private Decompression() {}

    static InputStream openInput(Console console, Path file) throws IOException {
        return decompress(console.openInput(file));
    }

    static InputStream decompress(InputStream input) throws IOException {
        InputStream buffered = new BufferedInputStream(input);
        String format;
        try {
            format = CompressorStreamFactory.detect(buffered);
        } catch (CompressorException noSignature) {
            if (noSignature.getCause() instanceof IOException readError) {
                throw readError;
            }
            return buffered;
        }
        if (!FORMATS.contains(format)) {
            return buffered;
        }
        try {
            return new ProxyInputStream(new CompressorStreamFactory(/* decompressUntilEOF= */ true)
                    .createCompressorInputStream(format, buffered)) {
                @Override
                protected void handleIOException(IOException e) {
                    throw describeDamage(format, e);
                }
            };
        } catch (CompressorException e) {
            throw describeDamage(format, e);
        }
    }

    private static CommandException describeDamage(String format, IOException cause) {
        return CommandException.createInvalidArgument(
                "the input's %s compression is truncated or damaged: %s".formatted(format, cause));
    }
}
