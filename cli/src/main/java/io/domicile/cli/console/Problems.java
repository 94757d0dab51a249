package io.domicile.cli.console;

import io.domicile.client.DomicileException;
import io.domicile.client.ErrorCode;
import io.domicile.server.json.ProblemJson;
import io.domicile.storage.directory.DataDirectoryException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.ClosedByInterruptException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import java.util.concurrent.CompletionException;

/** Gives every failure of a command the form of the HTTP API's errors. */
public final class Problems {
    /** The code of an exception that indicates a bug. */
    public static final String INTERNAL = "internal";

    private Problems() {}

    public static ProblemJson create(String code, String detail) {
        boolean retryable = Arrays.stream(ErrorCode.values())
                .anyMatch(each -> each.isRetryable() && each.getCodeName().equals(code));
        return new ProblemJson(code, detail, retryable, null, null, null);
    }

    public static ProblemJson create(Throwable error) {
        String message = String.valueOf(error.getMessage());
        return switch (error) {
            case CommandException e -> create(e.getCode(), message);
            case DomicileException e -> ProblemJson.of(e);
            case CompletionException e when e.getCause() != null -> create(e.getCause());
            case UncheckedIOException e when e.getCause() != null -> create(e.getCause());
            case NoSuchFileException _ -> create(CommandException.INVALID_ARGUMENT, message + " does not exist");
            case FileAlreadyExistsException _ -> create(CommandException.INVALID_ARGUMENT, message + " already exists");
            case AccessDeniedException _ -> create("permission_denied", "cannot access " + message);
            case InterruptedException _, ClosedByInterruptException _ ->
                create(CommandException.INTERRUPTED, "the command was interrupted");
            case IOException _ -> create("io_error", message);
            case IllegalArgumentException _, DataDirectoryException _ ->
                create(CommandException.INVALID_ARGUMENT, message);
            default -> create(INTERNAL, error.toString());
        };
    }
}
