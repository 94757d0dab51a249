package io.domicile.core;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.domicile.core.peer.Peers;
import io.domicile.core.peer.Session;
import io.domicile.core.replica.ReplicaLifecycle;
import io.domicile.core.runtime.HybridClock;
import io.domicile.core.runtime.Incarnations;
import io.domicile.core.runtime.SteadyClock;
import io.domicile.core.runtime.StoreCommits;
import io.domicile.protocol.codec.MalformedMessageException;
import io.domicile.protocol.wire.LogRecord;

/** Hands each record of the write-ahead log to the group or peer that wrote it. */
final class LogReplay {
    private LogReplay() {}

    static void replay(
            ReplicaLifecycle lifecycle,
            Session session,
            Peers peers,
            Incarnations incarnations,
            SteadyClock steadyClock,
            HybridClock hybridClock,
            StoreCommits storeCommits,
            ByteString encoded) {
        try {
            LogRecord record = LogRecord.parseFrom(encoded);
            if (record.hasIncarnations()) {
                incarnations.restore(record.getIncarnations());
                return;
            }
            if (record.hasClocks()) {
                steadyClock.restoreRanges(record.getClocks());
                return;
            }
            if (record.hasHybridTime()) {
                hybridClock.observeTime(record.getHybridTime());
                return;
            }
            if (record.hasStoreCommit()) {
                storeCommits.restoreCommit(record.getStoreCommit());
                return;
            }
            if (record.hasLineage()) {
                session.restoreLineage(record.getLineage());
                return;
            }
            if (record.hasWitnessedDisk()) {
                peers.getWitnessedDisks().restoreDisk(record.getWitnessedDisk());
                return;
            }
            if (record.hasPeerDisk()) {
                peers.get(record.getPeerDisk().getNodeId()).getDiskRecord().restoreRecord(record.getPeerDisk());
                return;
            }
            lifecycle.replayRecord(record);
        } catch (InvalidProtocolBufferException | MalformedMessageException e) {
            throw new IllegalStateException("a write-ahead log record with a valid checksum does not decode", e);
        }
    }
}
