package io.domicile.cli.transfer;

import io.domicile.client.Condition;
import io.domicile.client.DomicileException;
import io.domicile.client.ErrorCode;
import io.domicile.client.Operation;
import io.domicile.client.OperationResult;
import io.domicile.client.RequestOptions;
import io.domicile.client.TransactionResult;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Overwrites records on the condition that they have the versions last seen. If the network delays such a request
 * beyond the end of its command, it cannot overwrite what a later command has written.
 */
public final class ConditionalPuts {
    /** A record that changes this often has a concurrent writer, which could make every attempt fail. */
    static final int MAX_CONFLICTS_PER_KEY = 8;

    /** Sends a transaction of one customer. */
    @FunctionalInterface
    public interface TransactionSender {
        TransactionResult sendTransaction(List<Operation> operations, RequestOptions options);
    }

    private ConditionalPuts() {}

    /** A put that has not been applied yet. */
    private static final class PendingPut {
        final String key;
        final Operation operation;

        /** Most imported records are new, so the first attempt expects version 0 and needs no read. */
        long expectedVersion;

        int conflictCount;

        PendingPut(String key, Operation operation) {
            this.key = key;
            this.operation = operation;
        }

        Operation addCondition() {
            return operation.withCondition(
                    expectedVersion == 0 ? Condition.IF_ABSENT : Condition.ifVersion(expectedVersion));
        }
    }

    /**
     * Applies {@code puts} in one transaction. {@code keys} has the key of each, and no key twice.
     *
     * @throws WriteConflictException after the transaction, if it had to omit records that have a concurrent writer
     */
    public static void writeRecords(TransactionSender sender, List<String> keys, List<Operation> puts) {
        List<PendingPut> pendingPuts = IntStream.range(0, puts.size())
                .mapToObj(index -> new PendingPut(keys.get(index), puts.get(index)))
                .collect(Collectors.toCollection(ArrayList::new));
        List<String> omittedKeys = new ArrayList<>();
        while (!pendingPuts.isEmpty() && !tryWriteRecords(sender, pendingPuts)) {
            List<PendingPut> omittedPuts = pendingPuts.stream()
                    .filter(put -> put.conflictCount == MAX_CONFLICTS_PER_KEY)
                    .toList();
            omittedPuts.forEach(put -> omittedKeys.add(put.key));
            pendingPuts.removeAll(omittedPuts);
        }
        if (!omittedKeys.isEmpty()) {
            throw new WriteConflictException(omittedKeys);
        }
    }

    /** After a conflict, it updates the expected versions and conflict counts of {@code puts}, and returns false. */
    private static boolean tryWriteRecords(TransactionSender sender, List<PendingPut> puts) {
        try {
            sender.sendTransaction(puts.stream().map(PendingPut::addCondition).toList(), RequestOptions.DEFAULT);
            return true;
        } catch (DomicileException e) {
            requireCode(e, ErrorCode.CONDITION_FAILED);
            int failedIndex = e.getOperationIndex().orElseThrow(() -> e);
            long[] currentVersions = readVersions(sender, puts);
            for (int index = 0; index < puts.size(); index++) {
                PendingPut put = puts.get(index);
                if (index == failedIndex || currentVersions[index] != put.expectedVersion) {
                    put.conflictCount++;
                }
                put.expectedVersion = currentVersions[index];
            }
            return false;
        }
    }

    /** One request also returns the stored values, so it is used only if they are about as large as the new ones. */
    private static long[] readVersions(TransactionSender sender, List<PendingPut> puts) {
        List<String> keys = puts.stream().map(put -> put.key).toList();
        int maxReadBytes = 2
                * puts.stream().mapToInt(put -> put.operation.getEncodedBytes()).sum();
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
