package io.domicile.core.host;

import io.domicile.protocol.Clock;
import io.domicile.storage.RecordStore;
import io.domicile.storage.WriteAheadLog;
import java.util.random.RandomGenerator;

/**
 * The devices of one shard.
 *
 * @param random seeded differently on every start
 */
public record Host(
        Clock clock, RandomGenerator random, Network network, WriteAheadLog log, RecordStore store, Signer signer) {}
