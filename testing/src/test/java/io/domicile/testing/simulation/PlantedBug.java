package io.domicile.testing.simulation;

import io.domicile.testing.simulation.InvariantViolation.Invariant;
import java.util.List;

/** Edits of the product's source, each of which breaks a promise. Matching ignores differences in white space. */
enum PlantedBug {
    ACKNOWLEDGEMENT_BEFORE_SYNC(
            "core.raft.Follower",
            "transport.acknowledgeWhenDurable(leader, acknowledgement)",
            "transport.send(leader, PeerMessage.newBuilder().setAppendReply(acknowledgement))",
            Invariant.DURABILITY),
    COMMIT_IN_ONE_REGION(
            "core.raft.Leader",
            "Quorums.computeQuorumValue(state.getMembership(), durableIndexes)",
            "durableIndex",
            Invariant.DURABILITY),
    /** A leader also steps down when its support lapses, which would hide the first edit. */
    LEASE_WITHOUT_TERM(
            List.of(
                    new Edit(
                            "core.raft.Follower",
                            "reply.setTerm(state.getTerm())",
                            "reply.setSupported(!state.isRecovering()).setTerm(claim.getTerm())"),
                    new Edit("core.raft.Leader", "lease.isQuorumLost()", "false")),
            Invariant.ONE_LEADER),
    LEASE_WITHOUT_EXPIRY(
            "core.raft.Lease",
            "clock.getNowMillis() < leaseUntilMillis && clock.getWallMillis() < leaseUntilWallMillis",
            "true",
            Invariant.ONE_LEADER),
    LEASE_IGNORES_SUSPENSION(
            "core.raft.Lease", "clock.getWallMillis() < leaseUntilWallMillis", "true", Invariant.ONE_LEADER),
    REPEATED_SUPPORT_NOT_KEPT(
            "core.raft.Follower", "support.extendSupport(renewals.getHeartbeatMillis());", "", Invariant.ONE_LEADER),
    CHANGED_CLAIM_SENT_ONCE(
            "core.lease.ClaimExchange",
            "sentClaims.writeChanges(baseRound,",
            "sentClaims.writeChanges(baseRound == 0 ? 0 : heartbeat.getRound() - 1,",
            Invariant.LIVENESS),
    PEER_CHANGE_WAKES_NOTHING("core.replica.IdleDetector", "hasChanged ||", "", Invariant.WAKE_UP),
    VOTE_DURING_SUPPORT("core.raft.Election", "leading || support.isActive()", "false", Invariant.ONE_LEADER),
    VOTE_FROM_EMPTY_DISK("core.raft.Election", "if (!recovering) {", "{", Invariant.ONE_HOME, Invariant.HISTORY),
    OLD_DISK_UNDETECTED(
            "core.lease.Heartbeats",
            "peer.getDiskRecord().isStale(newSession, reply, earlierDiskIds, usedDiskIds)",
            "false",
            Invariant.ONE_HOME,
            Invariant.HISTORY),
    READ_IGNORES_INHERITED_ENTRY(
            "core.raft.Leader", "!log.hasEntryAfter(appliedIndex, ownerKey)", "true", Invariant.HISTORY),
    SERVICE_BEFORE_FIRST_COMMIT(
            "core.raft.Leader",
            "log.getCommitIndex() >= firstIndex && !transfer.isInProgress()",
            "!transfer.isInProgress()",
            Invariant.ONE_HOME,
            Invariant.HISTORY),
    SKIPPED_SEQUENCE_GAP(
            "core.state.PartitionApplier",
            "(followsGap(change, previous) && !change.isClear())",
            "false",
            Invariant.ONE_HOME,
            Invariant.HISTORY,
            Invariant.REPLICAS_AGREE),
    COMMIT_TIME_WITHOUT_COUNTER(
            "core.runtime.HybridClock", "Math.max(highestTime, previousTime)", "previousTime", Invariant.COMMIT_TIME),
    MERGED_TIME_NOT_LOGGED("core.merge.Merge", "partition.getHybridClock().persistTime();", "", Invariant.COMMIT_TIME),
    COMMIT_TIME_FROM_LOCAL_CLOCK(
            "core.time.MedianClock",
            "clock.getRecentMillis() + medianOffsetMillis",
            "clock.getWallMillis()",
            Invariant.COMMIT_TIME),
    CLOSED_TIME_OF_ONE_GROUP(
            "core.replica.ClosedTimes",
            "Math.min(closedTime, findAppliedTime(group))",
            "findAppliedTime(group)",
            Invariant.CLOSED_TIME),
    COPY_MISSES_CONCURRENT_WRITE(
            "core.state.Customers",
            "observer.observe(change)",
            "{ if (!(observer instanceof Export)) observer.observe(change); }",
            Invariant.HISTORY,
            Invariant.REPLICAS_AGREE),
    REPAIR_WITHOUT_RECORDS(
            "core.state.Customers",
            "installImport(digest, repaired);",
            "beginImport(digest, header.getGeneration()); installImport(digest, repaired);",
            Invariant.HISTORY,
            Invariant.REPLICAS_AGREE),
    REPAIR_WITHOUT_ROLL_FORWARD(
            "core.state.Customers",
            "change.getMutationsList()",
            "List.of()",
            Invariant.HISTORY,
            Invariant.REPLICAS_AGREE),
    WRITE_DURING_FREEZE("core.command.CommandAdmission", "contains(commandMask, FROZEN)", "false", Invariant.ONE_HOME),
    MOVE_RESUMED_WITHOUT_DELTA(
            "core.move.ResumePoints", "resumedPoint.getBaseVersion()", "Long.MAX_VALUE - 1", Invariant.HISTORY),
    LATE_CHUNK_AFTER_ABORT(
            "core.move.Destination",
            "customer.getAppliedHeader().getGeneration() <= attempt",
            "isStaging(customer.getPlacement()) && customer.getAppliedHeader().getGeneration() <= attempt",
            Invariant.ERASURE,
            Invariant.RESIDENCY),
    DONE_WITH_HOLDER_DOWN(
            "core.move.Settlement",
            "!isExempt && findStatement(holder) == null",
            "!isExempt && findStatement(holder) == null"
                    + " && (holder.getNodeId() == localShard.getNodeId()"
                    + " || peers.get(holder.getNodeId()).isReachable())",
            Invariant.ERASURE,
            Invariant.RECEIPT),
    DONE_BEFORE_EARLIER_MOVE(
            "core.move.Settlement", "listEarlierMoves(customer, move).isEmpty()", "true", Invariant.ERASURE),
    DONE_INSIDE_RESIDENCE_WINDOW(
            "core.move.Eraser", "nowMillis + Limits.RESIDENCE_EXPIRY_MILLIS", "nowMillis", Invariant.RESIDENCY),
    STALE_CACHED_RECORD(
            "storage.segment.cache.RecordCache",
            "replaceRecord(entry, customer, mutation, keyHash);",
            "",
            Invariant.HISTORY),
    STALE_CACHED_SCAN(
            "storage.segment.cache.RecordCache",
            "newestRecords.applyMutation(customer, mutation);",
            "",
            Invariant.HISTORY),
    STALE_KEY_FILTER(
            "storage.segment.cache.RecordCache", "keyFilters.addKey(customer, keyHash);", "", Invariant.HISTORY),
    READ_AHEAD_WITHOUT_UNSAVED_CHANGES(
            "storage.segment.read.ReadAheadBatch",
            "buffer.visitChanges(customer, mutation -> cache.applyMutation(customer, mutation));",
            "",
            Invariant.HISTORY),
    CACHE_SURVIVES_IMPORT(
            "storage.segment.RecordWriter", "cache.eraseCustomer(installed.customer);", "", Invariant.HISTORY),
    LEASE_CHECK_OUTLIVES_BATCH("core.routing.Router", "forgetLeases();", "", Invariant.ONE_LEADER),
    STORE_NOT_PURGED(
            "core.replica.Purger",
            "store.purge(deferred -> purgeLog(purge, deferred), () -> countCompletion(purge));",
            "purgeLog(purge, Set.of()); countCompletion(purge);",
            Invariant.ERASURE),
    OVERWRITE_SKIPPED_FOR_CACHED_ZEROS(
            "storage.segment.file.SegmentFiles",
            "writeZeros(slot, fromOffset, toOffset - fromOffset);",
            """
            byte[] cached = new byte[(int) (toOffset - fromOffset)];
            try {
                getFile(slot).read(fromOffset, ByteBuffer.wrap(cached));
                if (Bytes.isZero(cached, 0, cached.length)) { getFile(slot).sync(); return; }
            } catch (UnreadableRangeException e) {}
            writeZeros(slot, fromOffset, toOffset - fromOffset);""",
            Invariant.ERASURE),
    STALE_EXTENTS_NOT_PURGED(
            "storage.segment.job.CustomerEraser",
            "storage.files().collectStaleExtents(digestLows, extents);",
            "",
            Invariant.ERASURE),
    LOG_NOT_PURGED(
            "core.replica.Purger", "nextPurge.raisedGenerations.put(digest, generation);", "", Invariant.ERASURE),
    REUSED_LOG_SPACE_NOT_PURGED(
            "storage.wal.ContentsEraser",
            "addRanges(offset, index.findBlocks(erasure::selectFragment), true, ranges);",
            "",
            Invariant.ERASURE),
    REUSED_LOG_SPACE_FORGOTTEN_AT_RESTART(
            "storage.wal.LogRecovery", "contents.addBlock(block, blockOffset, true);", "", Invariant.ERASURE),
    INTERRUPTED_LOG_PURGE_NOT_REPEATED(
            "core.replica.Purger", "noteGeneration(owner.digest(), header.getGeneration());", "", Invariant.ERASURE),
    RELEASE_WITHOUT_PURGE(
            "core.replica.ReplicaLifecycle",
            "customers.removeRange(topology.getFirstDigest(index), topology.getLastDigest(index));",
            "",
            Invariant.ERASURE),
    VALUE_IN_LOG_LINE(
            "core.request.TransactionEvaluator",
            "mutation.getValue().wrap(value);",
            "mutation.getValue().wrap(value);"
                    + " org.slf4j.LoggerFactory.getLogger(getClass()).trace(\"{}\", value.toByteString().toStringUtf8());",
            Invariant.NO_CONTENTS_IN_LOGS),
    RECOVERY_WITHOUT_ORDER(
            List.of(
                    new Edit(
                            "core.recovery.RecoveryCoordinator",
                            "return restart != null",
                            "return true || restart != null"),
                    new Edit(
                            "core.raft.Election",
                            "return hasTrustedQuorum()",
                            "return votes.size() > 2 || hasTrustedQuorum()"),
                    new Edit("core.raft.Leader", "forced || membership.getReconciling()", "false")),
            Invariant.RECOVERY),
    RECOVERY_IGNORES_OTHER_JURISDICTIONS(
            "core.recovery.Reconciliation",
            "tryReconcileCustomer(digest, records,",
            "tryReconcileCustomer(digest, List.of(),",
            Invariant.ONE_HOME),
    RECOVERY_OMITS_ORIGINAL_OF_COPY("core.recovery.LostDisks", "!mayBeCopy &&", "", Invariant.RECEIPT),
    QUARANTINE_DESPITE_PROOF(
            "core.recovery.RestoredCopy",
            "Floors.continuesAttempt(local.attempt(), attempt)",
            "false",
            Invariant.QUARANTINE),
    RECOVERY_REPEATS_VERSIONS(
            "core.runtime.Floors",
            "header.setVersion(Math.max(header.getVersion(), version));",
            "",
            Invariant.RECOVERY),
    IDEMPOTENCY_STATE_LEFT_BEHIND(
            "core.state.Export",
            "header.getWatermarkMillis()",
            "header.hasUnfinishedMoves() ? Long.MAX_VALUE : header.getWatermarkMillis()",
            Invariant.HISTORY),
    DELTA_WITHOUT_DELETIONS(
            "storage.segment.read.RangeScanner",
            "record.getVersion() >= minVersion",
            "!record.isDeleted() && record.getVersion() >= minVersion",
            Invariant.REPLICAS_AGREE,
            Invariant.HISTORY),
    DELTA_AFTER_DROPPED_DELETION(
            "storage.segment.run.RunWriter",
            "hasDroppedDeletion |= !expired;",
            "",
            Invariant.REPLICAS_AGREE,
            Invariant.HISTORY),
    EXTENTS_WITHOUT_UNSAVED_CHANGES(
            "storage.segment.read.ExtentExporter",
            "mutation.writeTo(target, Change.MUTATIONS_FIELD_NUMBER)",
            "{}",
            Invariant.REPLICAS_AGREE,
            Invariant.HISTORY),
    UNWRITTEN_EXTENTS_LOST_IN_MERGE(
            "storage.segment.job.Flusher",
            "cursor.addMemtable(changes.image.decodeRecords());",
            "",
            Invariant.REPLICAS_AGREE,
            Invariant.HISTORY),
    MERGE_SKIPS_RANGES(
            "core.merge.IndexComparison",
            "ranges.add(new Range(range.first, new Digest(nextHigh - 1, -1)));",
            "",
            Invariant.MERGE),
    MERGE_FORGETS_FAILED_COPY(
            "core.merge.MissingCustomers", "failed.add(request.getListedEntry(checkedCount));", "", Invariant.MERGE),
    UNFINISHED_RESTORE_SERVED("core.request.RestoreCommand", "if (part.getHasMore())", "if (false)", Invariant.RESTORE),
    LISTING_FROM_STALE_REPLICA(
            "core.listing.CustomerLister",
            "partition.getAppliedIndex(group) >= commitIndexes.get(group.getHome())",
            "true",
            Invariant.LISTING),
    STAGED_CUSTOMER_LISTED(
            "core.listing.ListReader",
            ": Customers.isResident(header.getPlacement())",
            ": header.getPlacement().getResidenceValue() != 0",
            Invariant.LISTING),
    FEED_BEYOND_CLOSED_TIME(
            "core.feed.FeedService",
            "setEndTime(frontier.closedTime())",
            "setEndTime(partition.getRecentChanges().getHighestTime())",
            Invariant.FEED),
    FEED_IGNORES_REPLACEMENT(
            "core.feed.JournalReader",
            "record.getKind() == JournalKind.JOURNAL_KIND_CHANGE &&",
            "!isCreation() &&",
            Invariant.FEED),
    SNAPSHOT_COMPLETE_TOO_EARLY(
            "core.feed.PageWriter", "header.getVersion() == snapshot.getVersion()", "true", Invariant.FEED),
    DEPARTURE_ONLY_WITHIN_WINDOW(
            "core.feed.PageWriter",
            "if (move.getDepartureTime() >",
            "if (move.getDepartureTime() <= endTime && move.getDepartureTime() >",
            Invariant.FEED),
    GAP_ONLY_WITHIN_WINDOW(
            "core.feed.PageWriter",
            "if (gap.isEmpty() ||",
            "if (gap.isEmpty() || gap.endTime() > endTime ||",
            Invariant.FEED),
    GAP_USES_DEPARTURE_TIME(
            "core.feed.FeedGap",
            "afterTime, header.getLastWriteTime(), findCause",
            "afterTime, header.getCommitTime(), findCause",
            Invariant.FEED),
    RECENT_CHANGES_SPAN_RESTART("core.state.RecentChanges", "group.coveredTime > fromTime", "false", Invariant.FEED),
    CUT_IGNORES_INTENTS(
            "core.feed.FeedService",
            "setResolvedTime(frontier.resolvedTime())",
            "setResolvedTime(frontier.closedTime())",
            Invariant.FEED),
    BACKUP_POSITION_BEFORE_EVENTS(
            "core.backup.BackupShard",
            "isCheckpointing = true;",
            "isCheckpointing = true; publishState(state.build());",
            Invariant.BACKUP),
    BACKUP_SPLITS_TRANSACTION(
            "core.backup.RepositoryReader",
            "Versions.getEffectiveTime(write) <= cut.time()",
            "false",
            Invariant.BACKUP),
    BACKUP_DROPS_NEEDED_VERSION(
            "core.backup.HistoryCleaner", "hasPassedHorizon || stamp.isBefore(start)", "true", Invariant.BACKUP),
    BACKUP_NOT_OVERWRITTEN(
            "core.backup.Repository",
            "store.apply(digest, next.encode(), erases, mutations);",
            "store.apply(digest, next.encode().toBuilder().clearGeneration().build(), erases, mutations);",
            Invariant.ERASURE),
    UNDONE_KEY_REPLAYED(
            "core.customer.UndoneWrites",
            "return writeVersion < restore.getVersion();",
            "return false;",
            Invariant.RESTORE),
    RESTORES_MIXED(
            "core.request.RestoreCommand",
            "placement.getEpoch() != part.getPreviousEpoch()",
            "false",
            Invariant.RESTORE),
    SERVICE_BEFORE_SEARCH(
            "core.command.CommandAdmission",
            "commandMask & readAppliedState",
            "commandMask & ~SEARCH_PENDING.getMask() & ~ROLLBACK_NOT_SEARCHED.getMask() & readAppliedState",
            Invariant.BALANCES),
    SEARCH_SKIPS_DEPARTED_PARTY(
            "client.internal.TransactionAuditor", ".setDepartedAfterTime(departedAfterTime)", "", Invariant.BALANCES),
    SEED_SERVES_PARTIAL_TRANSACTION(
            "core.backup.SeedAudit", "partsByDigest.containsKey(digest) ||", "", Invariant.BALANCES),
    RESTORE_IGNORES_COUNTERPART(
            "core.backup.RestoreAudit", "part.getIsUnknown() || !names.isEmpty()", "false", Invariant.BALANCES),
    RESTORE_OMITS_KEY_OF_LOST_WRITE(
            "cli.transfer.RestorePlan", "results.visitResults(this::addResult);", "", Invariant.IDEMPOTENCY),
    MOVE_DROPS_HOLDS("core.move.ChunkStager", ".setHasHolds(finalState.getHasHolds())", "", Invariant.HOLD),
    HOLD_BLOCKS_NO_MOVE(
            "core.request.HoldCommands", "isMove ? placement.getBlocksMove() :", "isMove ? false :", Invariant.HOLD),
    RECORD_EXPIRES_EARLY(
            "core.request.TransactionEvaluator",
            "oldMillis : operation.getDeadlineMillis()",
            "oldMillis : Math.max(0, operation.getDeadlineMillis() - 3_000)",
            Invariant.EXPIRY),
    MOVE_DROPS_FIRST_DEADLINE(
            "core.move.Transfer", ".setFirstDeadlineMillis(header.getFirstDeadlineMillis())", "", Invariant.LIVENESS),
    RETRY_APPLIED_TWICE(
            "core.result.ResultStore",
            "createdAtMillis <= header.getLatestRequestMillis()",
            "false",
            Invariant.HISTORY),
    FAILURE_FROM_UNCOMMITTED_STATE(
            "core.routing.OwnedCustomer",
            "if (pending == null) {",
            "if (true) {",
            Invariant.HISTORY,
            Invariant.DURABILITY),
    UNKNOWN_OUTCOME_REPORTED_AS_DEFINITE(
            "client.internal.Call", "hasUnknownOutcome |= canChangeState();", "", Invariant.HISTORY),
    DEPARTURE_NOT_LISTED("core.residence.ResidencePublisher", "feed.addDeparture(digest);", "", Invariant.RESIDENCY),
    SKIPPED_RESIDENCE_NOT_LISTED("core.residence.ResidencePublisher", "|| maySkipResidence", "", Invariant.RESIDENCY),
    DEPARTURE_MISSING_FROM_PUBLISHED_FILTER(
            "core.residence.ResidencePublisher", "filter.addDeparture(digest);", "", Invariant.RESIDENCY),
    FILTER_WITHOUT_SCAN("core.residence.NonResidentFilter", "addDeparture(entry.digest());", "", Invariant.RESIDENCY),
    FILTER_WITHOUT_READ_INDEX("core.residence.NonResidentFilter", "|| !checkReadIndex()", "", Invariant.RESIDENCY),
    FILTER_CONFIRMS_FOREIGN_ID(
            "client.internal.ResidenceFilters", "jurisdiction.equals(call.getIssuer())", "true", Invariant.RESIDENCY),
    ERASURE_DROPS_LINKS_UNRECORDED("core.transaction.ErasedLinks", "links.add(link);", "", Invariant.EVIDENCE),
    FILTER_SURVIVES_GAP("client.internal.ResidenceFilters", "lease.getTag() == tag", "true", Invariant.RESIDENCY),
    DEPARTURE_MISSING_FROM_CLIENT_FILTER(
            "client.internal.ResidenceLease", "departureListener.accept(change);", "", Invariant.RESIDENCY),
    COLLECTED_RENEWAL_WITHOUT_AGE(
            "core.residence.LeaseCollector", ".setAgeMillis(mirror.getAgeMillis())", "", Invariant.RESIDENCY),
    LISTED_DEPARTURE_IGNORED(
            "client.internal.ResidenceLease", "cache.revokeConfirmation(index, pastNanos);", "", Invariant.RESIDENCY),
    CONFIRMATION_WITHOUT_EXPIRY(
            "client.internal.Call", "nowNanos - residenceExpiryNanos < 0", "true", Invariant.RESIDENCY);

    /**
     * The replacement of a text that occurs once in a class.
     *
     * @param className the name after {@code io.domicile.}, which starts with the module
     */
    record Edit(String className, String originalText, String replacementText) {}

    final List<Edit> edits;

    /** The checks that count as catching the bug. */
    final List<Invariant> expectedInvariants;

    PlantedBug(String className, String originalText, String replacementText, Invariant... expectedInvariants) {
        this(List.of(new Edit(className, originalText, replacementText)), expectedInvariants);
    }

    PlantedBug(List<Edit> edits, Invariant... expectedInvariants) {
        this.edits = edits;
        this.expectedInvariants = List.of(expectedInvariants);
    }

    /** Returns the start of the range of seeds that checks the expected invariants. */
    long getFirstSeed() {
        if (expectedInvariants.contains(Invariant.EVIDENCE)) {
            return Environment.FIRST_COMBINED_SEED;
        }
        return expectedInvariants.contains(Invariant.BALANCES) || expectedInvariants.contains(Invariant.IDEMPOTENCY)
                ? Environment.FIRST_LEDGER_SEED
                : 1;
    }
}
