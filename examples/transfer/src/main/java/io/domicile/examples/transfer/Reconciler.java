package io.domicile.examples.transfer;

import io.domicile.client.BlockingClient;
import io.domicile.client.Contents;
import io.domicile.client.DomicileClient;
import io.domicile.client.FeedEvent;
import io.domicile.client.FeedPage;
import io.domicile.client.FeedStart;
import io.domicile.client.GapPolicy;
import io.domicile.protocol.Digest;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;

/** Sums the balances of all customers of a jurisdiction at consistent cuts of its change feed, while they keep changing. */
public final class Reconciler {
    private static final Contents BALANCE_KEY = Contents.ofUtf8("balance");

    /**
     * The accounts at one time.
     *
     * @param inexactCount the customers who are arriving, leaving or quarantined, and whose balances may therefore be wrong
     */
    public record Cut(long time, long customerCount, long totalBalance, long inexactCount) {}

    static final class Account {
        /** The events that take effect after the last cut. */
        final Queue<FeedEvent> pendingEvents = new ArrayDeque<>(1);

        boolean isResident;
        long balance;
        long version;
        long completeTime;

        void advanceTo(long cutTime) {
            while (!pendingEvents.isEmpty() && pendingEvents.element().getEffectiveTime() <= cutTime) {
                FeedEvent event = pendingEvents.remove();
                isResident = !(event instanceof FeedEvent.Departure);
                version = event.version();
                if (event instanceof FeedEvent.Change change) {
                    applyMutations(change.mutations());
                } else if (event instanceof FeedEvent.Snapshot page) {
                    balance = page.isFirst() ? 0 : balance;
                    completeTime = page.isLast() ? page.completeTime() : Long.MAX_VALUE;
                    applyMutations(page.mutations());
                } else {
                    balance = 0;
                    completeTime = 0;
                }
            }
        }

        /** A later snapshot or departure can stand for changes before the cut, unless it has the version that is known. That of a creation has version 0. */
        boolean isExactAt(long cutTime) {
            FeedEvent next = pendingEvents.peek();
            boolean skipsChanges = next != null && !(next instanceof FeedEvent.Change) && next.version() != version;
            return completeTime <= cutTime && !skipsChanges;
        }

        private void applyMutations(List<FeedEvent.Mutation> mutations) {
            for (FeedEvent.Mutation mutation : mutations) {
                if (mutation.key().equals(BALANCE_KEY)) {
                    balance = mutation.value().map(Contents::parseLong).orElse(0L);
                }
            }
        }
    }

    private final BlockingClient client;
    private final List<String> cursors;
    private final Map<Digest, Account> accounts = new HashMap<>();

    /** The ranges that have had a resolved time. */
    private final BitSet startedRanges = new BitSet();

    /** It ignores the later start times of a range, which frequent moves keep ahead of the cuts. {@link Cut#inexactCount} replaces them. */
    private long startTime;

    /** {@code client} has role feed. */
    public Reconciler(BlockingClient client) {
        this.client = client;
        cursors = new ArrayList<>(client.openFeed(FeedStart.SNAPSHOT, GapPolicy.ACCEPT));
    }

    public static void main(String[] arguments) {
        if (arguments.length != 2) {
            System.err.println("usage: Reconciler CREDENTIAL_DIRECTORY HOST:PORT[,HOST:PORT...]");
            System.exit(2);
        }
        try (DomicileClient client = Main.openClient(Path.of(arguments[0]), "feed", arguments[1])) {
            System.out.println(new Reconciler(client.asBlocking()).readNextCut());
        }
    }

    /** Reads at least one page of each range. After an error, the call can be repeated. */
    public Cut readNextCut() {
        long cutTime = readPages();
        while (cutTime == 0) {
            cutTime = readPages();
        }
        long customerCount = 0;
        long totalBalance = 0;
        long inexactCount = 0;
        for (Account account : accounts.values()) {
            account.advanceTo(cutTime);
            customerCount += account.isResident ? 1 : 0;
            totalBalance += account.balance;
            inexactCount += account.isExactAt(cutTime) ? 0 : 1;
        }
        accounts.values().removeIf(account -> !account.isResident && account.pendingEvents.isEmpty());
        return new Cut(cutTime, customerCount, totalBalance, inexactCount);
    }

    /** Returns the latest cut, or 0 if there is none yet. */
    private long readPages() {
        long resolvedTime = Long.MAX_VALUE;
        for (int range = 0; range < cursors.size(); range++) {
            FeedPage page = client.readChanges(cursors.get(range));
            if (!startedRanges.get(range)) {
                startTime = Math.max(startTime, page.startTime());
                startedRanges.set(range, page.resolvedTime() > 0);
            }
            for (FeedEvent event : page.events()) {
                if (event instanceof FeedEvent.Gap) {
                    // A sum needs only the snapshot or the departure that follows.
                    continue;
                }
                Account account = accounts.computeIfAbsent(event.digest(), digest -> new Account());
                account.pendingEvents.add(event);
                // No cut precedes the start, so the initial snapshots need not stay in memory.
                account.advanceTo(startTime);
            }
            cursors.set(range, page.cursor());
            resolvedTime = Math.min(resolvedTime, page.resolvedTime());
        }
        return resolvedTime < startTime ? 0 : resolvedTime;
    }
}
