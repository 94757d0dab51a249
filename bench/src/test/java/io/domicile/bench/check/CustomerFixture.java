package io.domicile.bench.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.bench.workload.Cohort;
import io.domicile.bench.workload.Distribution;
import io.domicile.client.Contents;
import io.domicile.client.RequestTrace;
import io.domicile.client.ScanPage;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Loaded customers with two cards and three ledger entries, and answers about them. */
final class CustomerFixture {
    static final ContentGenerator CONTENTS = new ContentGenerator(7);
    static final long LOADED_VERSION = 1;
    static final int LOADED_ENTRY_COUNT = 3;
    static final RequestTrace TRACE = new RequestTrace("eu-1", "eu-1", 1, 0, List.of());

    private static final Cohort COHORT = new Cohort(
            "retail",
            1,
            0,
            Map.of("eu", 1.0),
            null,
            List.of(new Cohort.RecordKind("card", new Distribution(2), new Distribution(61))),
            new Cohort.Ledger(new Distribution(LOADED_ENTRY_COUNT), new Distribution(32)));

    private CustomerFixture() {}

    static Customer createCustomer(int index) {
        Customer customer = new Customer(CONTENTS, index, COHORT, "eu", new Residence(0, 0));
        customer.initializeAccount(LOADED_VERSION, Account.INITIAL_BALANCE);
        customer.initializeRecord(0, LOADED_VERSION);
        customer.initializeRecord(1, LOADED_VERSION);
        return customer;
    }

    static FixedResult createResult(long version, Contents value) {
        return new FixedResult(version, List.of(new ScanPage.Entry(Contents.EMPTY, version, value)), false, TRACE);
    }

    static FixedResult createBalanceResult(long version, long balance) {
        return createResult(version, Contents.ofUtf8(Long.toString(balance)));
    }

    static ScanPage.Entry createLedgerEntry(Customer customer, int sequence) {
        return new ScanPage.Entry(
                Contents.ofUtf8(customer.formatLedgerKey(sequence)),
                LOADED_VERSION,
                Contents.copyOf(customer.createLedgerValue(sequence)));
    }

    static void assertViolation(@Nullable Violation violation, Violation.Kind expectedKind) {
        assertThat(violation).isNotNull().extracting(Violation::kind).isEqualTo(expectedKind);
    }
}
