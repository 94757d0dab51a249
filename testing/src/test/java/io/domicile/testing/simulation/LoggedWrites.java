package io.domicile.testing.simulation;

import com.google.protobuf.ByteString;
import io.domicile.core.state.SequenceOffsets;
import io.domicile.protocol.wire.Change;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.protocol.wire.StoredRecord;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Every write of one customer that a log has received. That includes uncommitted writes, which a recovery can commit,
 * so the writes form a tree: the parent of each is the write on which its leader evaluated it.
 */
final class LoggedWrites {
    private record Write(LoggedChange.Id id, boolean clears, List<StoredRecord> mutations) {}

    private record LogVersion(int machineId, int home, long version) {}

    /** In the order of proposal. The parent is null for the first write, and after a jump of the versions. */
    private final Map<Write, Write> parents = new LinkedHashMap<>();

    private final Map<LoggedChange.Id, Write> writesById = new HashMap<>();
    private final Map<Long, Write> committedWritesByVersion = new HashMap<>();
    private final Map<Long, Long> versionsBeforeOffset = new HashMap<>();
    private final Map<Integer, Long> appliedVersions = new HashMap<>();
    private final Map<LogVersion, Write> lastLoggedWrites = new HashMap<>();

    /**
     * The first call for a change must be that of its leader. Ignores a change without a user's mutation, and a move's
     * chunk, whose records have other versions than its header.
     */
    void addChange(int machineId, LoggedChange logged) {
        Change change = logged.change();
        long version = change.getHeader().getVersion();
        List<StoredRecord> mutations = logged.listUserMutations();
        boolean hasOwnVersion = change.getMutationsList().stream().anyMatch(each -> each.getVersion() == version);
        boolean isRestore = change.getClear() && change.getMutationsCount() > 0;
        if (change.getSequenceOffset() > 0) {
            long offset = SequenceOffsets.computeVersionOffset(change.getSequenceOffset());
            long offsetVersion = hasOwnVersion || isRestore ? version - 1 : version;
            // The change of a frozen customer keeps its committed version.
            if (!committedWritesByVersion.containsKey(offsetVersion)
                    && committedWritesByVersion.containsKey(offsetVersion - offset)) {
                versionsBeforeOffset.put(offsetVersion, offsetVersion - offset);
            }
        }
        // A prepared part keeps the version of its intent, even if a recovery has raised the header's since.
        boolean isPart = change.hasCommittedPart() && !mutations.isEmpty();
        long recordVersion = isPart ? mutations.getFirst().getVersion() : version;
        if (version == 0
                || !(hasOwnVersion || isRestore || isPart)
                || mutations.stream().anyMatch(mutation -> mutation.getVersion() != recordVersion)) {
            return;
        }
        Write write = new Write(logged.getId(), change.getClear(), mutations);
        if (!parents.containsKey(write)) {
            long parentVersion = recordVersion - 1;
            while (versionsBeforeOffset.containsKey(parentVersion)) {
                parentVersion = versionsBeforeOffset.get(parentVersion);
            }
            Write pendingParent = lastLoggedWrites.get(new LogVersion(machineId, logged.home(), parentVersion));
            parents.put(
                    write,
                    appliedVersions.getOrDefault(machineId, 0L) >= parentVersion
                            ? committedWritesByVersion.get(parentVersion)
                            : pendingParent);
            writesById.put(write.id(), write);
        }
        lastLoggedWrites.put(new LogVersion(machineId, logged.home(), version), write);
    }

    /** Notes a header that the store of {@code machineId} applies or installs. */
    void observeHeader(int machineId, CustomerHeader header) {
        appliedVersions.merge(machineId, header.getVersion(), Math::max);
        committedWritesByVersion.putIfAbsent(header.getVersion(), writesById.get(new LoggedChange.Id(header)));
    }

    /**
     * Returns whether the writes of one branch result in exactly {@code records}. Writes may be omitted only at the end,
     * and directly before the jump of the versions that a recovery causes.
     */
    boolean canProduce(List<StoredRecord> records) {
        Map<ByteString, StoredRecord> expected =
                records.stream().collect(Collectors.toMap(StoredRecord::getKey, Function.identity()));
        // A state is represented by the keys in which it differs from the expected one.
        Set<Set<ByteString>> allStates = new HashSet<>(Set.of(expected.keySet()));
        Map<Write, Set<Set<ByteString>>> statesByWrite = new HashMap<>();
        parents.forEach((write, parent) -> {
            Set<Set<ByteString>> states = (parent == null ? allStates : statesByWrite.get(parent))
                    .stream().map(state -> applyWrite(state, write, expected)).collect(Collectors.toSet());
            statesByWrite.put(write, states);
            allStates.addAll(states);
        });
        return allStates.contains(Set.<ByteString>of());
    }

    private static Set<ByteString> applyWrite(
            Set<ByteString> differingKeys, Write write, Map<ByteString, StoredRecord> expected) {
        Set<ByteString> result = new HashSet<>(write.clears() ? expected.keySet() : differingKeys);
        for (StoredRecord mutation : write.mutations()) {
            if (Objects.equals(expected.get(mutation.getKey()), mutation.getDeleted() ? null : mutation)) {
                result.remove(mutation.getKey());
            } else {
                result.add(mutation.getKey());
            }
        }
        return result;
    }
}
