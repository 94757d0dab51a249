package io.domicile.bench.check;

import io.domicile.client.FeedEvent;
import io.domicile.protocol.Digest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Matches the acknowledged writes with the events of the change feeds. Only a write that a move has erased before the feed
 * reached it may be missing. Any thread may call it, but only one per jurisdiction passes events.
 */
public final class FeedModel {
    private record Write(Customer customer, long version) {}

    /** The versions above {@code afterVersion}, up to {@code lastVersion}, that a departure or a snapshot has skipped. */
    private record Gap(long afterVersion, long lastVersion) {}

    /** What one jurisdiction's feed has said about a customer. */
    private static final class Position {
        final List<Gap> gaps = new ArrayList<>(0);
        long version;
    }

    private final ViolationLog violations;
    private final Map<Digest, Customer> customersByDigest = new HashMap<>();
    private final List<Map<Customer, Position>> positionsByJurisdiction;

    /** The writes that only one side has reported so far: true for an acknowledgement, false for an event. */
    private final Map<Write, Boolean> unmatchedWrites = new ConcurrentHashMap<>();

    public FeedModel(
            List<Customer> customers,
            Function<String, Digest> digester,
            int jurisdictionCount,
            ViolationLog violations) {
        this.violations = violations;
        customers.forEach(customer -> customersByDigest.put(digester.apply(customer.getId()), customer));
        positionsByJurisdiction = Stream.<Map<Customer, Position>>generate(HashMap::new)
                .limit(jurisdictionCount)
                .toList();
    }

    public void acknowledgeWrite(Customer customer, long version) {
        matchWrite(new Write(customer, version), true);
    }

    /** It ignores the customers of other generators and runs. */
    public void checkEvent(int jurisdiction, FeedEvent event) {
        Customer customer = customersByDigest.get(event.digest());
        if (customer == null || event instanceof FeedEvent.Gap) {
            return;
        }
        Position position = positionsByJurisdiction.get(jurisdiction).computeIfAbsent(customer, _ -> new Position());
        if (!(event instanceof FeedEvent.Change)) {
            position.gaps.add(new Gap(position.version, event.version()));
        } else if (event.version() > position.version) {
            matchWrite(new Write(customer, event.version()), false);
        } else {
            reportViolation(customer, "the feed has version " + event.version() + " after " + position.version);
        }
        position.version = Math.max(position.version, event.version());
    }

    /** Call it once every feed has passed the last acknowledgement. Returns the number of writes that moves have erased unread. */
    public long finishCheck() {
        long erasedCount = 0;
        for (Map.Entry<Write, Boolean> unmatched : unmatchedWrites.entrySet()) {
            Write write = unmatched.getKey();
            if (unmatched.getValue() && isErasedUnread(write)) {
                erasedCount++;
            } else if (unmatched.getValue()) {
                reportViolation(write.customer(), "the feed lacks the acknowledged version " + write.version());
            }
        }
        return erasedCount;
    }

    private boolean isErasedUnread(Write write) {
        List<Position> positions = positionsByJurisdiction.stream()
                .map(each -> each.get(write.customer()))
                .filter(position -> position != null && position.version >= write.version())
                .toList();
        // The snapshot of an arrival skips all earlier versions, so it excuses none that the source's feed has passed.
        return write.customer().getResidence().hasMovedSince(0)
                && !positions.isEmpty()
                && positions.stream()
                        .allMatch(position -> position.gaps.stream()
                                .anyMatch(gap ->
                                        gap.afterVersion() < write.version() && write.version() <= gap.lastVersion()));
    }

    private void matchWrite(Write write, boolean isAcknowledgement) {
        unmatchedWrites.merge(write, isAcknowledgement, (first, second) -> first.equals(second) ? first : null);
    }

    private void reportViolation(Customer customer, String detail) {
        violations.addResult(customer.getIndex(), new Violation(Violation.Kind.WRONG_FEED, detail));
    }
}
