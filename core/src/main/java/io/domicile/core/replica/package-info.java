/** The replicas of partitions on one shard: their Raft groups, logs, checkpoints, purges and holders. */
@NullMarked
package io.domicile.core.replica;

import org.jspecify.annotations.NullMarked;
