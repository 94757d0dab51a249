package io.domicile.core.runtime;

import java.io.IOException;

/** Formats exceptions for the log, which must have no contents. */
public final class StackTraces {
    private static final int MAX_CAUSE_DEPTH = 8;

    private StackTraces() {}

    /**
     * Returns the stack traces of {@code error} and its causes. A message is included only if Domicile or an I/O call
     * wrote it, since other libraries quote their input.
     */
    public static String describeWithoutContents(Throwable error) {
        StringBuilder text = new StringBuilder();
        Throwable cause = error;
        for (int depth = 0; cause != null && depth < MAX_CAUSE_DEPTH; depth++) {
            text.append(depth == 0 ? "" : "\nCaused by: ")
                    .append(cause.getClass().getName());
            if (hasContentFreeMessage(cause)) {
                text.append(": ").append(cause.getMessage());
            }
            for (StackTraceElement frame : cause.getStackTrace()) {
                text.append("\n\tat ").append(frame);
            }
            cause = cause.getCause();
        }
        return text.toString();
    }

    private static boolean hasContentFreeMessage(Throwable error) {
        Throwable cause = error.getCause();
        if (error.getMessage() == null || (cause != null && cause.toString().equals(error.getMessage()))) {
            return false;
        }
        StackTraceElement[] frames = error.getStackTrace();
        return error instanceof VirtualMachineError
                || (error instanceof IOException && error.getClass().getName().startsWith("java."))
                || (frames.length > 0 && frames[0].getClassName().startsWith("io.domicile."));
    }
}
