package io.domicile.core.host;

import io.domicile.protocol.Clock;
import io.domicile.protocol.wire.Volume;
import io.domicile.storage.RecordStore;
import io.domicile.storage.WriteAheadLog;
import io.domicile.storage.disk.WorkQueue;
import io.domicile.storage.schedule.Scheduler;
import java.util.random.RandomGenerator;

/**
 * The devices of one shard.
 *
 * @param random seeded differently on every start
 * @param volume the file system of {@code log} and {@code store}
 * @param reservations shared by all shards of the process
 * @param computeQueue runs work without I/O that is too long for the loop
 */
public record Host(
        Clock clock,
        RandomGenerator random,
        Network network,
        WriteAheadLog log,
        RecordStore store,
        Scheduler scheduler,
        Volume volume,
        SpaceReservations reservations,
        Signer signer,
        WorkQueue computeQueue) {}
