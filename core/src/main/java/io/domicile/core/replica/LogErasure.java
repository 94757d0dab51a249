package io.domicile.core.replica;

import io.domicile.protocol.Digest;
import io.domicile.storage.WriteAheadLog;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;

/** The requests to overwrite contents that one truncation of the write-ahead log removes. */
final class LogErasure {
    /** Each range of several owners costs a pass over the retained log. */
    private static final int MAX_RANGE_COUNT = 16;

    private static final OwnerRange ALL_OWNERS = new OwnerRange(Digest.MIN, Digest.MAX);

    private record OwnerRange(Digest first, Digest last) {}

    private final SequencedSet<OwnerRange> ranges = new LinkedHashSet<>();
    private final List<Runnable> waiters = new ArrayList<>();

    void addRequest(Digest first, Digest last, Runnable onErased) {
        ranges.add(ranges.size() < MAX_RANGE_COUNT ? new OwnerRange(first, last) : ALL_OWNERS);
        waiters.add(onErased);
    }

    boolean isRequested() {
        return !waiters.isEmpty();
    }

    /** Returns whether {@link #truncateLog} would keep the contents of the other owners, because a backlog needs them. */
    boolean isSelective(WriteAheadLog log, long position) {
        return isRequested() && !ranges.contains(ALL_OWNERS) && log.getRetainedPosition() < position;
    }

    void truncateLog(WriteAheadLog log, long position, Runnable onCompleted) {
        if (isRequested() && !isSelective(log, position)) {
            log.truncateAndErase(position, () -> {
                onCompleted.run();
                waiters.forEach(Runnable::run);
            });
        } else {
            log.truncate(position, () -> {
                onCompleted.run();
                eraseNextRange(log);
            });
        }
    }

    private void eraseNextRange(WriteAheadLog log) {
        if (ranges.isEmpty()) {
            waiters.forEach(Runnable::run);
        } else {
            OwnerRange range = ranges.removeFirst();
            log.eraseTruncatedContents(range.first, range.last, () -> eraseNextRange(log));
        }
    }
}
