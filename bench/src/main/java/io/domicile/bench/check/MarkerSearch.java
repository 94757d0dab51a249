package io.domicile.bench.check;

import java.io.IOException;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;

/** Searches the files of one running node for the markers of all customers, in one pass. Not thread-safe. */
public final class MarkerSearch {
    private final MarkerReader reader;
    private final List<Customer> customers;
    private final int jurisdiction;
    private final ViolationLog violations;
    private final BitSet foundCustomers = new BitSet();
    private final BitSet foundResidents = new BitSet();

    /** {@code customers} is ordered by customer index, and {@code jurisdiction} is that of the node. */
    public MarkerSearch(
            ContentGenerator contents, List<Customer> customers, int jurisdiction, ViolationLog violations) {
        this.customers = customers;
        this.jurisdiction = jurisdiction;
        this.violations = violations;
        reader = new MarkerReader(contents, this::checkMarker);
    }

    /** Records one violation for each customer whose marker is under {@code directory} but may not be. */
    public void searchDirectory(Path directory) throws IOException {
        reader.readDirectory(directory);
    }

    public long getByteCount() {
        return reader.getByteCount();
    }

    /** Returns the indexes of the customers that were found where they may be, which shows that the search works. */
    public BitSet getFoundResidents() {
        return (BitSet) foundResidents.clone();
    }

    private void checkMarker(Path file, int index) {
        if (index >= customers.size() || foundCustomers.get(index)) {
            return;
        }
        foundCustomers.set(index);
        if (customers.get(index).getResidence().canHoldCopy(jurisdiction)) {
            foundResidents.set(index);
        } else {
            violations.addResult(index, new Violation(Violation.Kind.FOREIGN_COPY, "its marker is in " + file));
        }
    }
}
