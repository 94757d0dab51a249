package io.domicile.client.internal;

import static io.domicile.client.internal.ScriptedCluster.createRead;
import static io.domicile.client.internal.ScriptedCluster.serve;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.protocol.Limits;
import io.domicile.protocol.wire.LeaseRenewal;
import io.domicile.protocol.wire.PlacementChange;
import io.domicile.protocol.wire.Response;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ResidenceLeaseTest {
    private static final long RENEWAL_MILLIS = 800;
    private static final long TWO_WINDOWS_MILLIS = 2 * Limits.RESIDENCE_WINDOW_MILLIS;

    private final ScriptedCluster cluster = new ScriptedCluster(ClientSettings.DEFAULT);
    private final LeaseRenewal.Builder nextRenewal = LeaseRenewal.newBuilder();

    @BeforeEach
    void confirmFirstCustomerUnderLease() {
        cluster.leaseScript = attempt -> {
            Response.Builder response = Response.newBuilder().setLeaseRenewal(nextRenewal);
            nextRenewal.clear().setContinuous(true);
            return response;
        };
        countProbes(1);
        cluster.advanceMillis(100);
        countProbes(1);
    }

    @Test
    void coversOnlyConfirmedCustomers() {
        cluster.advanceMillis(TWO_WINDOWS_MILLIS);

        assertThat(countProbes(1)).isZero();
        assertThat(countProbes(2)).isOne();
    }

    @Test
    void departureEndsConfirmation() {
        nextRenewal.addChanges(PlacementChange.newBuilder().setDigestLow(1));
        cluster.advanceMillis(RENEWAL_MILLIS);

        assertThat(countProbes(1)).isOne();
    }

    @Test
    void rehomeChangesRoute() {
        nextRenewal.addChanges(PlacementChange.newBuilder().setDigestLow(1).setHome(2));
        cluster.advanceMillis(TWO_WINDOWS_MILLIS);

        assertThat(cluster.runCall(createRead(1)).getServedRegion()).isEqualTo(2);
    }

    @Test
    void gapEndsConfirmations() {
        nextRenewal.setContinuous(false);
        cluster.advanceMillis(TWO_WINDOWS_MILLIS);

        assertThat(countProbes(1)).isOne();
    }

    @Test
    void reconnectEndsConfirmations() {
        cluster.core.handleDisconnect(new ShardAddress(0, 0));
        cluster.advanceMillis(TWO_WINDOWS_MILLIS);

        assertThat(countProbes(1)).isOne();
    }

    @Test
    void expiresWithoutRenewal() {
        cluster.leaseScript = attempt -> null;
        cluster.advanceMillis(Limits.RESIDENCE_WINDOW_MILLIS);

        assertThat(countProbes(1)).isOne();
    }

    @Test
    void doesNotCoverConfirmationThatDepartureHasOvertaken() {
        cluster.script = attempt -> attempt.isProbe() ? serve(attempt, 0) : null;
        cluster.runCall(createRead(1));
        ScriptedCluster.Attempt delayed = cluster.attempts.get(cluster.attempts.size() - 1);
        nextRenewal.addChanges(PlacementChange.newBuilder().setDigestLow(1));
        cluster.advanceMillis(RENEWAL_MILLIS);

        cluster.sendResponse(delayed, serve(delayed, 0));
        cluster.advanceMillis(TWO_WINDOWS_MILLIS);

        assertThat(countProbes(1)).isOne();
    }

    @Test
    void confirmationSurvivesTheLossOfARemoteHome() {
        cluster.script = attempt -> serve(attempt, 1);
        cluster.leaseScript = attempt ->
                Response.newBuilder().setLeaseRenewal(LeaseRenewal.newBuilder().setContinuous(true));
        for (int second = 0; second < 10; second++) {
            countProbes(2);
            cluster.advanceMillis(1_000);
        }
        cluster.core.handleDisconnect(new ShardAddress(1, 0));
        cluster.advanceMillis(Limits.RESIDENCE_WINDOW_MILLIS);

        assertThat(countProbes(2)).isZero();
    }

    private int countProbes(long customer) {
        return cluster.runCall(createRead(customer)).getProbeCount();
    }
}
