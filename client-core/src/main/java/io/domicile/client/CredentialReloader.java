package io.domicile.client;

import com.google.protobuf.ByteString;
import io.domicile.transport.Credentials;
import io.domicile.transport.TlsContexts;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A client's TLS contexts, which follow their files, so that a renewal or a rotation needs no new client. */
final class CredentialReloader implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(CredentialReloader.class);
    private static final long CHECK_INTERVAL_SECONDS = 1;

    private final List<Path> files;
    private final TlsContexts tls;

    /** Reading a file blocks, so it must not run on an event loop. */
    private final ScheduledExecutorService executor =
            Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("domicile-credentials", true));

    private List<Optional<ByteString>> loadedContents;
    private List<Optional<ByteString>> rejectedContents = List.of();

    /**
     * Reads {@code files}: the authorities, the certificate and the key.
     *
     * @throws IllegalArgumentException if they are not valid together
     */
    @SuppressWarnings("FutureReturnValueIgnored") // The task logs its failures, and ends with the executor.
    CredentialReloader(List<Path> files) {
        this.files = files;
        loadedContents = Credentials.readFileContents(files);
        tls = loadContexts(files);
        // A pipe can be read only once.
        if (files.stream().allMatch(Files::isRegularFile)) {
            executor.scheduleWithFixedDelay(
                    this::reloadChangedFiles, CHECK_INTERVAL_SECONDS, CHECK_INTERVAL_SECONDS, TimeUnit.SECONDS);
        }
    }

    TlsContexts getTls() {
        return tls;
    }

    @Override
    public void close() {
        executor.shutdown();
    }

    private void reloadChangedFiles() {
        List<Optional<ByteString>> contents = Credentials.readFileContents(files);
        if (contents.equals(loadedContents)) {
            return;
        }
        try {
            tls.replaceCertificates(loadContexts(files));
            loadedContents = contents;
            LOG.info("Reloaded the credential files {}", files);
        } catch (RuntimeException e) {
            // Rejected files are tried again, because a certificate can become valid without a change.
            if (!contents.equals(rejectedContents)) {
                LOG.warn(
                        "The changed credential files are invalid, so the previous ones stay in use: {}", e.toString());
            }
            rejectedContents = contents;
        }
    }

    private static TlsContexts loadContexts(List<Path> files) {
        TlsContexts contexts = TlsContexts.createLocal(Credentials.load(files.get(0), files.get(1), files.get(2)));
        String validityError = contexts.findValidityError();
        if (validityError != null) {
            throw new IllegalArgumentException(files.get(1) + ": " + validityError);
        }
        return contexts;
    }
}
