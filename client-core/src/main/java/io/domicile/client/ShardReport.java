package io.domicile.client;

import io.domicile.protocol.wire.ShardStatus;
import java.util.List;
import java.util.Optional;

/**
 * The response of one shard to an operator request. Exactly one of {@code status} and {@code error} is present.
 *
 * @param moves the unfinished moves of {@code status}, with region names
 */
public record ShardReport(
        String nodeName,
        String region,
        int shardIndex,
        Optional<ShardStatus> status,
        List<Move> moves,
        Optional<DomicileException> error) {}
