package io.domicile.testing.simulation;

import com.google.protobuf.ByteString;
import io.domicile.core.customer.SystemKeys;
import io.domicile.protocol.wire.Change;
import io.domicile.protocol.wire.StoredRecord;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Every write of one customer that a log has received. That includes uncommitted writes, which a recovery can commit,
 * so a version can have several.
 */
final class LoggedWrites {
    private record Write(boolean clears, List<StoredRecord> mutations) {}

    private final Map<Long, Set<Write>> writesByVersion = new TreeMap<>();

    /** Ignores a change without a user's mutation, and a move's chunk, whose records have other versions than its header. */
    void addChange(Change change) {
        long version = change.getHeader().getVersion();
        List<StoredRecord> mutations = change.getMutationsList().stream()
                .filter(mutation -> !mutation.getKey().startsWith(SystemKeys.FIRST))
                .toList();
        boolean hasOwnVersion = change.getMutationsList().stream().anyMatch(each -> each.getVersion() == version);
        boolean isRestore = change.getClear() && change.getMutationsCount() > 0;
        if (version > 0
                && (hasOwnVersion || isRestore)
                && mutations.stream().allMatch(mutation -> mutation.getVersion() == version)) {
            writesByVersion
                    .computeIfAbsent(version, _ -> new LinkedHashSet<>())
                    .add(new Write(change.getClear(), mutations));
        }
    }

    /**
     * Returns whether one write per version results in exactly {@code records}. Writes may be omitted only at the end, and
     * directly before the jump of the versions that a recovery causes.
     */
    boolean canProduce(List<StoredRecord> records) {
        Map<ByteString, StoredRecord> expected =
                records.stream().collect(Collectors.toMap(StoredRecord::getKey, Function.identity()));
        // A state is represented by the keys in which it differs from the expected one.
        Set<Set<ByteString>> latestStates = Set.of(expected.keySet());
        Set<Set<ByteString>> allStates = new HashSet<>(latestStates);
        long previousVersion = 0;
        for (Map.Entry<Long, Set<Write>> entry : writesByVersion.entrySet()) {
            Set<Set<ByteString>> nextStates = new HashSet<>();
            for (Set<ByteString> state : entry.getKey() == previousVersion + 1 ? latestStates : allStates) {
                entry.getValue().forEach(write -> nextStates.add(applyWrite(state, write, expected)));
            }
            latestStates = nextStates;
            allStates.addAll(nextStates);
            previousVersion = entry.getKey();
        }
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
