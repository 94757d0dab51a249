/** Raft for three replicas: the log, elections, replication, handover and recovery of an untrusted disk. */
@NullMarked
package io.domicile.core.raft;

import org.jspecify.annotations.NullMarked;
