package io.domicile.server.limits;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class MemoryBudgetTest {
    private static final int MIB = 1 << 20;

    private long nowNanos;
    private final MemoryBudget budget = new MemoryBudget(8 * MIB, () -> nowNanos);
    private final List<String> evictedNames = new ArrayList<>();

    @Test
    void leavesAQuarterToOtherUsersAndAReserveToSmallAccounts() {
        assertThat(openAccount("a", "1").tryResize(6 * MIB)).isTrue();
        assertThat(openAccount("a", "2").tryResize(MIB)).isFalse();
        assertThat(openAccount("b", "1").tryResize(2 * MIB)).isTrue();
        assertThat(openAccount("c", "1").tryResize(MIB)).isFalse();

        for (int index = 0; index < 16; index++) {
            assertThat(openAccount("a", "small").tryResize(MemoryBudget.SMALL_ACCOUNT_BYTES))
                    .isTrue();
        }
        assertThat(openAccount("c", "small").tryResize(MemoryBudget.UNIT_BYTES)).isFalse();
        assertThat(openAccount("a", "tiny").tryResize(MemoryBudget.UNIT_BYTES - 1))
                .isTrue();
        assertThat(budget.getUsedBytes()).isEqualTo(12 * MIB);
        assertThat(evictedNames).isEmpty();
    }

    @Test
    void evictsOnlyAsManyStalledAccountsAsNeeded() {
        MemoryBudget.Account otherUser = openAccount("b", "stalled");
        MemoryBudget.Account transferring = openAccount("a", "transferring");
        MemoryBudget.Account executing = openAccount("a", "executing");
        MemoryBudget.Account slow = openAccount("a", "slow");
        List.of(otherUser, transferring, executing, slow, openAccount("a", "second"), openAccount("a", "third"))
                .forEach(account -> assertThat(account.tryResize(MIB)).isTrue());
        executing.setEvictable(false);
        nowNanos += MemoryBudget.STALL_NANOS;
        transferring.recordTransfer(MemoryBudget.PROGRESS_BYTES);
        slow.recordTransfer(MemoryBudget.PROGRESS_BYTES - 1);

        assertThat(openAccount("a", "new").tryResize(3 * MIB)).isTrue();

        assertThat(evictedNames).containsExactly("a/slow", "a/second");
        assertThat(slow.tryResize(MemoryBudget.UNIT_BYTES)).isFalse();
        assertThat(budget.getUsedBytes()).isEqualTo(7 * MIB);
    }

    @Test
    void keepsASlowTransferWhoseProgressArrivesInBurstsUntilItStops() {
        MemoryBudget.Account download = openAccount("a", "download");
        download.tryResize(6 * MIB);

        for (long pauseMillis : new long[] {1_200, 3_000, 8_000, 8_000}) {
            nowNanos += TimeUnit.MILLISECONDS.toNanos(pauseMillis);
            assertThat(openAccount("a", "new").tryResize(MIB)).isFalse();
            download.recordTransfer(64 << 10);
        }
        nowNanos += TimeUnit.SECONDS.toNanos(10);

        assertThat(openAccount("a", "new").tryResize(MIB)).isTrue();
        assertThat(evictedNames).containsExactly("a/download");
    }

    @Test
    void countsForcedBytesBeyondTheBudget() {
        MemoryBudget.Account account = openAccount("a", "1");

        assertThat(account.forceResize(9 * MIB)).isFalse();
        assertThat(account.forceResize(9 * MIB)).isFalse();
        assertThat(openAccount("b", "1").tryResize(MIB)).isFalse();
        assertThat(account.forceResize(MIB)).isTrue();
        account.close();
        assertThat(budget.getUsedBytes()).isZero();
    }

    private MemoryBudget.Account openAccount(String user, String name) {
        return budget.openAccount(user, () -> evictedNames.add(user + "/" + name));
    }
}
