package io.domicile.cli.transfer;

import io.domicile.client.Condition;
import io.domicile.client.DomicileException;
import io.domicile.client.ErrorCode;
import io.domicile.client.Operation;
import io.domicile.client.OperationResult;
import io.domicile.client.RequestOptions;
import io.domicile.client.TransactionResult;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Overwrites records on the condition that they have the versions last seen. If the network delays such a request
 * beyond the end of its command, it cannot overwrite what a later command has written.
 */
public final class ConditionalPuts {
    /**
     * A record that changes this often has a concurrent writer, which could make every attempt fail. It is then written
     * without a condition.
     */
    private static final int MAX_CONFLICTS_PER_KEY = 8;

    /** Sends a transaction of one customer. */
    @FunctionalInterface
    public interface TransactionSender {
        TransactionResult sendTransaction(List<Operation> operations, RequestOptions options);
    }

    private ConditionalPuts() {}

    /** Applies {@code puts} in one transaction. {@code keys} has the key of each, and no key twice. */
    public static void writeRecords(TransactionSender sender, List<String> keys, List<Operation> puts) {
        // Most imported records are new, so the first attempt expects version 0 and needs no read.
        long[] versions = new long[keys.size()];
        int[] conflictCounts = new int[keys.size()];
        while (true) {
            try {
                sender.sendTransaction(
                        IntStream.range(0, puts.size())
                                .mapToObj(index -> puts.get(index)
                                        .withCondition(createCondition(versions[index], conflictCounts[index])))
                                .toList(),
                        RequestOptions.DEFAULT);
                return;
            } catch (DomicileException e) {
                requireCode(e, ErrorCode.CONDITION_FAILED);
                int failedIndex = e.getOperationIndex().orElseThrow(() -> e);
                long[] currentVersions = readVersions(sender, keys, puts);
                for (int index = 0; index < versions.length; index++) {
                    if (index == failedIndex || currentVersions[index] != versions[index]) {
                        conflictCounts[index]++;
                    }
                    versions[index] = currentVersions[index];
                }
            }
        }
    }

    private static Condition createCondition(long version, int conflictCount) {
        if (conflictCount >= MAX_CONFLICTS_PER_KEY) {
            return Condition.NONE;
        }
        return version == 0 ? Condition.IF_ABSENT : Condition.ifVersion(version);
    }

    /** One request also returns the stored values, so it is used only if they are about as large as the new ones. */
    private static long[] readVersions(TransactionSender sender, List<String> keys, List<Operation> puts) {
        int maxReadBytes =
                2 * puts.stream().mapToInt(Operation::getEncodedBytes).sum();
        try {
            return sender
                    .sendTransaction(
                            keys.stream().map(Operation::get).toList(),
                            RequestOptions.DEFAULT.withMaxReadBytes(maxReadBytes))
                    .results()
                    .stream()
                    .mapToLong(OperationResult::version)
                    .toArray();
        } catch (DomicileException e) {
            requireCode(e, ErrorCode.TOO_LARGE);
            return keys.stream().mapToLong(key -> readVersion(sender, key)).toArray();
        }
    }

    private static long readVersion(TransactionSender sender, String key) {
        try {
            return sender.sendTransaction(List.of(Operation.check(key, Condition.IF_PRESENT)), RequestOptions.DEFAULT)
                    .results()
                    .getFirst()
                    .version();
        } catch (DomicileException e) {
            requireCode(e, ErrorCode.CONDITION_FAILED);
            return 0;
        }
    }

    private static void requireCode(DomicileException error, ErrorCode expectedCode) {
        if (error.getCode() != expectedCode) {
            throw error;
        }
    }
}
