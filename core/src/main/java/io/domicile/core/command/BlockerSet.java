package io.domicile.core.command;

import static io.domicile.core.command.Blocker.ABSENT;
import static io.domicile.core.command.Blocker.FROZEN;
import static io.domicile.core.command.Blocker.LOCKED_FOR_READS;
import static io.domicile.core.command.Blocker.LOCKED_FOR_WRITES;
import static io.domicile.core.command.Blocker.LOST;
import static io.domicile.core.command.Blocker.OVERDUE_WRITE;
import static io.domicile.core.command.Blocker.PREPARED;
import static io.domicile.core.command.Blocker.QUARANTINED;
import static io.domicile.core.command.Blocker.ROLLBACK_NOT_SEARCHED;
import static io.domicile.core.command.Blocker.ROLLED_BACK;
import static io.domicile.core.command.Blocker.ROLLED_BACK_AND_LOCKED;
import static io.domicile.core.command.Blocker.SEARCH_PENDING;
import static io.domicile.core.command.Blocker.UNUSED_ID;
import static io.domicile.core.command.Blocker.VERSION_LIMIT;

/** An immutable set of {@link Blocker}s, and the sets from which each {@link CommandSpec} derives its own. */
record BlockerSet(int mask) {
    static final BlockerSet NONE = new BlockerSet(0);

    /** Of every command that needs a resident. */
    static final BlockerSet RESIDENCE = NONE.with(PREPARED, UNUSED_ID, LOST, ABSENT, ROLLED_BACK);

    private static final BlockerSet RECORDS =
            RESIDENCE.with(ROLLBACK_NOT_SEARCHED, QUARANTINED, ROLLED_BACK_AND_LOCKED);

    static final BlockerSet READS = RECORDS.with(LOCKED_FOR_READS, OVERDUE_WRITE);
    static final BlockerSet WRITES = RECORDS.with(LOCKED_FOR_WRITES, FROZEN, VERSION_LIMIT);

    /** Of the commands that replace or erase all records, and so may end a quarantine. */
    static final BlockerSet REPLACEMENTS = RESIDENCE.with(SEARCH_PENDING, FROZEN, VERSION_LIMIT);

    BlockerSet with(Blocker... blockers) {
        int result = mask;
        for (Blocker blocker : blockers) {
            result |= blocker.getMask();
        }
        return new BlockerSet(result);
    }

    BlockerSet without(Blocker... blockers) {
        return new BlockerSet(mask & ~NONE.with(blockers).mask);
    }
}
