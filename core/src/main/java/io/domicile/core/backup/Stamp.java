package io.domicile.core.backup;

import io.domicile.protocol.wire.BackupChain;

/** A commit time, ordered across recoveries, which can repeat times. */
record Stamp(int incarnation, long time) implements Comparable<Stamp> {
    static Stamp forStart(BackupChain chain) {
        return new Stamp(chain.getIncarnation(), chain.getTime());
    }

    @Override
    public int compareTo(Stamp other) {
        return incarnation != other.incarnation
                ? Integer.compare(incarnation, other.incarnation)
                : Long.compare(time, other.time);
    }

    boolean isBefore(Stamp other) {
        return compareTo(other) < 0;
    }
}
