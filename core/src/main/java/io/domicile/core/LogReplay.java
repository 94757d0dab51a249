package io.domicile.core;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.domicile.core.partition.Partition;
import io.domicile.core.partition.Partitions;
import io.domicile.core.peer.Peer;
import io.domicile.protocol.wire.LogRecord;

/** Hands each record of the write-ahead log to the group or peer that wrote it. */
final class LogReplay {
    private LogReplay() {}

    static void replay(Partitions partitions, ByteString encoded) {
        try {
            LogRecord record = LogRecord.parseFrom(encoded);
            if (record.hasPeerDisk()) {
                Peer peer = partitions.findPeer(record.getPeerDisk().getNodeId());
                if (peer != null) {
                    peer.restoreDisk(record.getPeerDisk());
                }
                return;
            }
            Partition partition = partitions.find(record.getPartition());
            if (partition == null) {
                throw new IllegalStateException("the write-ahead log holds partition " + record.getPartition()
                        + ", which the topology does not give to this shard");
            }
            partition.getGroups().get(record.getHome()).getState().replay(record);
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("a write-ahead log record with a valid checksum does not decode", e);
        }
    }
}
