package io.domicile.cli.transfer;

import io.domicile.cli.connection.Router;
import io.domicile.cli.console.CommandException;
import io.domicile.cli.directory.CredentialFiles;
import io.domicile.client.CustomerPage;
import io.domicile.client.CustomerQuery;
import io.domicile.client.DomicileException;
import io.domicile.client.ErrorCode;
import io.domicile.protocol.Digest;
import io.domicile.protocol.Permission;
import io.domicile.protocol.Role;
import io.domicile.transport.Credentials;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** The input of {@code export --all}: the residents of each selected jurisdiction, from the checkpoint on. */
final class ResidentIterator implements Iterator<InputCustomer> {
    private static final CustomerQuery FIRST_QUERY = CustomerQuery.DEFAULT.withLimit(10_000);

    /**
     * The position of a customer in the listings. Unlike a line number, it stays valid while customers come and go.
     *
     * @param jurisdictions all that the export covers
     * @param cursor that of the customer's page
     */
    record Position(List<String> jurisdictions, String jurisdiction, String cursor, String digest) {
        /** Returns the approximate share of the jurisdiction's customers that precede this one. */
        long computePercent() {
            return Math.unsignedMultiplyHigh(Digest.parseHex(digest).high(), 100);
        }
    }

    private final Router router;
    private final TransferProgress progress;
    private final List<String> jurisdictions;
    private final @Nullable Position resumedPosition;
    private final Queue<InputCustomer> customers = new ArrayDeque<>();
    private int jurisdictionIndex;
    private CustomerQuery query = FIRST_QUERY;
    private long customerCount;

    ResidentIterator(Router router, List<String> jurisdictions, TransferProgress progress) {
        this.router = router;
        this.jurisdictions = jurisdictions;
        this.progress = progress;
        customerCount = progress.getCheckpoint().lineCount();
        resumedPosition = progress.getCheckpoint().listingPosition();
        if (resumedPosition != null) {
            CommandException.requireArgument(
                    resumedPosition.jurisdictions().equals(jurisdictions)
                            && jurisdictions.contains(resumedPosition.jurisdiction()),
                    "the checkpoint belongs to an export of %s, not of %s"
                            .formatted(resumedPosition.jurisdictions(), jurisdictions));
            jurisdictionIndex = jurisdictions.indexOf(resumedPosition.jurisdiction());
            query = FIRST_QUERY.withCursor(resumedPosition.cursor());
        }
    }

    @Override
    public boolean hasNext() {
        while (customers.isEmpty() && jurisdictionIndex < jurisdictions.size()) {
            readPage(jurisdictions.get(jurisdictionIndex));
        }
        return !customers.isEmpty();
    }

    @Override
    public InputCustomer next() {
        if (!hasNext()) {
            throw new NoSuchElementException();
        }
        return customers.remove();
    }

    private void readPage(String jurisdiction) {
        requireListedIds(router.getCredentials(jurisdiction));
        CustomerPage page;
        try {
            page = Retries.sendRequest(
                    () -> router.getClient(jurisdiction).asBlocking().listCustomers(query));
        } catch (DomicileException e) {
            throw e.isRetryable() ? progress.createInterruption(e) : e;
        }
        for (CustomerPage.Entry entry : page.customers()) {
            if (!isExported(jurisdiction, entry.digest())) {
                Position position = new Position(
                        jurisdictions,
                        jurisdiction,
                        query.cursor(),
                        entry.digest().toString());
                customers.add(
                        new InputCustomer(++customerCount, 0, position, entry.version(), () -> getCustomerId(entry)));
            }
        }
        query = page.nextQuery().orElse(FIRST_QUERY);
        jurisdictionIndex += page.nextQuery().isEmpty() ? 1 : 0;
    }

    /** The listing of an operator succeeds, and has no ids, like that of damaged customers. */
    private static void requireListedIds(CredentialFiles files) {
        Role role = Credentials.load(files.ca(), files.cert(), files.key())
                .identity()
                .role();
        if (!role.hasPermission(Permission.READ_FEED)) {
            throw new DomicileException(
                    ErrorCode.PERMISSION_DENIED, role.describeRefusal("export --all", Permission.READ_FEED));
        }
    }

    private boolean isExported(String jurisdiction, Digest digest) {
        return resumedPosition != null
                && resumedPosition.jurisdiction().equals(jurisdiction)
                && digest.compareTo(Digest.parseHex(resumedPosition.digest())) <= 0;
    }

    private static String getCustomerId(CustomerPage.Entry entry) {
        return entry.id()
                .orElseThrow(() -> new DomicileException(
                        ErrorCode.RECORDS_DAMAGED,
                        "the customer's id is unreadable; see 'customer list --quarantined'"));
    }
}
