package io.domicile.core.merge;

import io.domicile.protocol.Digest;
import io.domicile.protocol.wire.ListReply;
import io.domicile.protocol.wire.ListReplyOrBuilder;
import io.domicile.storage.RecordStore.IndexEntry;

/** Encodes the customers of a {@link ListReply}, without an object for each. */
public final class ListedCustomers {
    private static final int NUMBERS_PER_ENTRY = 3;

    private ListedCustomers() {}

    public static boolean isValidPage(ListReply page) {
        return page.getCustomerNumbersCount() % NUMBERS_PER_ENTRY == 0
                && (!page.getHasMore() || countEntries(page) > 0);
    }

    static int countEntries(ListReplyOrBuilder page) {
        return page.getCustomerNumbersCount() / NUMBERS_PER_ENTRY;
    }

    static IndexEntry getEntry(ListReply page, int index) {
        int offset = NUMBERS_PER_ENTRY * index;
        return new IndexEntry(
                new Digest(page.getCustomerNumbers(offset), page.getCustomerNumbers(offset + 1)),
                page.getCustomerNumbers(offset + 2));
    }

    static void addEntry(ListReply.Builder page, IndexEntry entry) {
        page.addCustomerNumbers(entry.digest().high())
                .addCustomerNumbers(entry.digest().low())
                .addCustomerNumbers(entry.sequence());
    }
}
