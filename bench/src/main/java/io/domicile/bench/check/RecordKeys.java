package io.domicile.bench.check;

import io.domicile.bench.workload.Cohort;
import io.domicile.bench.workload.Distribution;
import io.domicile.client.Operation;
import java.util.Arrays;

/** The keys and sizes of one kind of record. Like an application's constants, the first keys and their gets are shared. */
final class RecordKeys {
    private static final int SHARED_COUNT = 64;

    private final String prefix;
    private final Distribution sizes;
    private final String[] keys = new String[SHARED_COUNT];
    private final Operation[] reads = new Operation[SHARED_COUNT];

    RecordKeys(Cohort.RecordKind kind) {
        prefix = kind.name() + "/";
        sizes = kind.bytes();
        Arrays.setAll(keys, number -> prefix + number);
        Arrays.setAll(reads, number -> Operation.get(keys[number]));
    }

    Distribution getSizes() {
        return sizes;
    }

    String getKey(int number) {
        return number < SHARED_COUNT ? keys[number] : prefix + number;
    }

    Operation getRead(int number) {
        return number < SHARED_COUNT ? reads[number] : Operation.get(getKey(number));
    }
}
