package io.domicile.client.internal;

/** One shard of one node: the remote end of a client connection. */
public record ShardAddress(int nodeId, int shardIndex) {}
