/**
 * Raft for one voter in each of three regions, as a library: pre-vote, pipelined replication, leases, leadership
 * transfer, learners, joint consensus, and the recovery of a replica that has lost state.
 *
 * <p>{@link io.domicile.core.raft.RaftGroup} is the entry point, and its constructor names every interface that a host
 * implements. The package never reads the payload of a {@link io.domicile.core.raft.LogEntry}. All calls in both
 * directions are made on one thread.
 */
@NullMarked
package io.domicile.core.raft;

import org.jspecify.annotations.NullMarked;
