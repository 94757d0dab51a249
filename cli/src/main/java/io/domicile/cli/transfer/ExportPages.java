package io.domicile.cli.transfer;

import com.google.protobuf.ByteString;
import io.domicile.cli.console.CommandException;
import io.domicile.client.ErrorCode;
import io.domicile.protocol.wire.Change;
import io.domicile.protocol.wire.ExportPage;
import io.domicile.protocol.wire.StoredRecord;
import java.io.IOException;
import java.util.function.Function;

/** Reads the pages of one customer's export until they add up to one version, or until it is evident that they never will. */
final class ExportPages {
    /** A takeover, a re-home, a lost response and a shard's limit of changed keys each reopen an export. */
    static final int MAX_REOPEN_COUNT = 64;

    /** The changes may exceed the customer's size by this factor, which suffices if they come at 80% of the reading speed. */
    private static final int MAX_CHANGE_FACTOR = 4;

    /** They may always have this size. */
    private static final long CHANGE_ALLOWANCE_BYTES = 1L << 30;

    private ExportPages() {}

    /**
     * Adds the mutations of {@code firstPage} and of all further pages to {@code sorter}, and returns their version.
     *
     * @param pageSource returns the page of a cursor
     * @throws CommandException {@code overloaded} if the customer changes faster than it is read
     */
    static long readPages(ExportPage firstPage, Function<ByteString, ExportPage> pageSource, MutationSorter sorter)
            throws IOException {
        long remainingChangeBytes = CHANGE_ALLOWANCE_BYTES;
        int reopenCount = 0;
        for (ExportPage page = firstPage; ; page = pageSource.apply(page.getCursor())) {
            if (page.getRestarted()) {
                sorter.discardMutations();
            }
            for (StoredRecord mutation : Change.parseFrom(page.getMutations()).getMutationsList()) {
                sorter.addMutation(mutation);
                long byteCount = mutation.getSerializedSize();
                remainingChangeBytes +=
                        mutation.getVersion() > firstPage.getVersion() ? -byteCount : MAX_CHANGE_FACTOR * byteCount;
            }
            if (page.getCursor().isEmpty()) {
                return page.getVersion();
            }
            if (remainingChangeBytes < 0) {
                throw createFailure("its records change faster than they are read");
            }
            if (page.getReopened() && ++reopenCount == MAX_REOPEN_COUNT) {
                throw createFailure("its export had to be resumed " + MAX_REOPEN_COUNT + " times");
            }
        }
    }

    private static CommandException createFailure(String cause) {
        return new CommandException(
                ErrorCode.OVERLOADED.getCodeName(),
                "the customer was not exported, because " + cause
                        + "; export it from its home region, or under less load");
    }
}
