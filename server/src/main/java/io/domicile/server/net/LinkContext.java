package io.domicile.server.net;

import io.netty.channel.EventLoop;
import java.util.function.IntConsumer;

/**
 * What the links of one shard share.
 *
 * @param dialLoop runs the TLS handshakes of outbound links
 * @param refusalListener receives the id of a node that refused a link during the handshake
 */
public record LinkContext(
        EventLoop loop,
        EventLoop dialLoop,
        int shardIndex,
        NodeTls tls,
        String secretFingerprint,
        IntConsumer refusalListener,
        LeaseService leases,
        NodeIo io) {}
