package io.domicile.storage.disk;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.nio.charset.Charset;
import java.nio.file.FileSystemException;

/**
 * Error numbers of Linux. The JDK exposes an errno only as the C library's message in the process's locale, so each
 * constant asks the same library for the message to expect.
 */
enum Errno {
    EIO(5),
    EMFILE(24),
    ENOSPC(28),
    ENODATA(61),
    EBADMSG(74),
    EILSEQ(84),
    EUCLEAN(117),
    EDQUOT(122);

    private final String message;

    Errno(int number) {
        message = describeErrno(number);
    }

    String getMessage() {
        return message;
    }

    /** Returns whether the JDK threw {@code failure} for this errno. */
    boolean isCauseOf(IOException failure) {
        String reason =
                failure instanceof FileSystemException pathFailure ? pathFailure.getReason() : failure.getMessage();
        return reason != null && reason.startsWith(message);
    }

    @SuppressWarnings("restricted") // The JDK has no API for strerror.
    static String describeErrno(int errno) {
        Linker linker = Linker.nativeLinker();
        MemorySegment text;
        try {
            text = (MemorySegment) linker.downcallHandle(
                            linker.defaultLookup().findOrThrow("strerror"), FunctionDescriptor.of(ADDRESS, JAVA_INT))
                    .invokeExact(errno);
        } catch (Throwable e) {
            throw new IllegalStateException("Cannot call strerror for errno " + errno, e);
        }
        // Latin-1 maps each byte to one character, and MemorySegment decodes only the standard character sets.
        byte[] bytes =
                text.reinterpret(Integer.MAX_VALUE).getString(0, ISO_8859_1).getBytes(ISO_8859_1);
        return new String(bytes, Charset.forName(System.getProperty("native.encoding")));
    }
}
