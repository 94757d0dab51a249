package io.domicile.client.internal;

import static io.domicile.client.internal.ScriptedCluster.createRead;
import static io.domicile.client.internal.ScriptedCluster.fail;
import static io.domicile.client.internal.ScriptedCluster.redirect;
import static io.domicile.client.internal.ScriptedCluster.serve;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.client.internal.ScriptedCluster.Attempt;
import io.domicile.protocol.DigestFilter;
import io.domicile.protocol.Limits;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.LeaseQuery;
import io.domicile.protocol.wire.LeaseRenewal;
import io.domicile.protocol.wire.NonResidents;
import io.domicile.protocol.wire.Response;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ResidenceFiltersTest {
    private static final long RENEWAL_MILLIS = 800;
    private static final long FEED_ID = 7;
    private static final long DEPARTED_CUSTOMER = 1;

    private final ScriptedCluster cluster = new ScriptedCluster(ClientSettings.DEFAULT);
    private final LeaseRenewal.Builder nextRenewal = LeaseRenewal.newBuilder().setFeedId(FEED_ID);
    private final DigestFilter nonResidents = DigestFilter.createEmpty(0);
    private long lastCustomer = 1_000_000;

    @BeforeEach
    void scriptLeasesAndFilters() {
        cluster.leaseScript = attempt -> {
            Response.Builder response = Response.newBuilder().setLeaseRenewal(nextRenewal);
            nextRenewal.clearChanges().setContinuous(true);
            return response;
        };
        cluster.filterScript = attempt -> createFilterResponse(FEED_ID);
    }

    @Test
    void confirmsOnlyOwnIdsThatTheFilterLacks() {
        nonResidents.addDigest(0, DEPARTED_CUSTOMER);
        requestFilter();

        assertThat(countProbesOfNewCustomer()).isZero();
        assertThat(countProbes(DEPARTED_CUSTOMER)).isOne();
        assertThat(cluster.runCall(createRead(2).setIssuer("us")).getProbeCount())
                .isOne();
    }

    @Test
    void addsDepartureOfUncachedCustomer() {
        requestFilter();
        listDeparture(DEPARTED_CUSTOMER);

        assertThat(countProbes(DEPARTED_CUSTOMER)).isOne();
        assertThat(countProbesOfNewCustomer()).isZero();
    }

    @Test
    void addsDepartureThatOvertakesTheFilter() {
        cluster.filterScript = attempt -> null;
        requestFilter();
        Attempt fetch = cluster.leaseAttempts.get(cluster.leaseAttempts.size() - 1);
        listDeparture(DEPARTED_CUSTOMER);
        cluster.sendResponse(fetch, createFilterResponse(FEED_ID));

        assertThat(countProbesOfNewCustomer()).isZero();
        assertThat(countProbes(DEPARTED_CUSTOMER)).isOne();
    }

    @Test
    void ignoresFilterOfAnotherFeed() {
        cluster.filterScript = attempt -> createFilterResponse(FEED_ID + 1);
        requestFilter();

        assertThat(countProbesOfNewCustomer()).isOne();
    }

    @Test
    void gapDropsFilter() {
        requestFilter();
        nextRenewal.setContinuous(false);
        cluster.advanceMillis(RENEWAL_MILLIS);

        assertThat(countProbesOfNewCustomer()).isOne();
    }

    @Test
    void lapseDropsFilter() {
        requestFilter();
        cluster.nowMillis += Limits.RESIDENCE_WINDOW_MILLIS;
        cluster.advanceMillis(RENEWAL_MILLIS);

        assertThat(countProbesOfNewCustomer()).isOne();
    }

    @Test
    void newIncarnationDropsFilter() {
        requestFilter();
        cluster.script = attempt -> serve(attempt, 0).setIncarnation(1);

        assertThat(countProbesOfNewCustomer()).isZero();
        assertThat(countProbesOfNewCustomer()).isOne();
    }

    @Test
    void collectedRenewalExpiresEarlierByItsAge() {
        requestFilter();
        cluster.collectedAgeMillis = 300;
        cluster.advanceMillis(2 * RENEWAL_MILLIS);
        Attempt renewal = cluster.leaseAttempts.get(cluster.leaseAttempts.size() - 1);
        cluster.leaseScript = attempt -> null;

        cluster.advanceMillis(renewal.sentMillis() + 1_590 - cluster.nowMillis);
        assertThat(countProbesOfNewCustomer()).isZero();
        cluster.advanceMillis(10);
        assertThat(countProbesOfNewCustomer()).isOne();
    }

    @Test
    void asksTheShardOnlyIfTheCollectorLags() {
        requestFilter();
        cluster.leaseAttempts.clear();
        cluster.advanceMillis(3_000);
        assertThat(cluster.leaseAttempts)
                .hasSize(4)
                .allMatch(attempt -> attempt.request().hasRenewLeases());

        cluster.collectedAgeMillis = Limits.RESIDENCE_WINDOW_MILLIS;
        for (int second = 0; second <= 5; second++) {
            assertThat(countProbesOfNewCustomer()).isZero();
            cluster.advanceMillis(1_000);
        }
    }

    @Test
    void fetchesFromAnotherRegionAfterARefusal() {
        cluster.filterScript = attempt ->
                attempt.region() == 0 ? fail(FailureCode.FAILURE_CODE_UNAVAILABLE) : createFilterResponse(FEED_ID);
        requestFilter();
        cluster.advanceMillis(200);
        requestFilter();

        assertThat(countProbesOfNewCustomer()).isZero();
    }

    @Test
    void replacesOverfullFilter() {
        requestFilter();
        for (int customer = 2; customer < 1_000; customer++) {
            nextRenewal.addChangesBuilder().setDigestLow(customer);
        }
        listDeparture(DEPARTED_CUSTOMER);
        cluster.leaseAttempts.clear();

        countProbes(DEPARTED_CUSTOMER);

        assertThat(cluster.leaseAttempts)
                .singleElement()
                .matches(attempt -> attempt.request().hasGetNonResidents());
    }

    @Test
    void cachesARemoteHomeAfterOneRedirect() {
        requestFilter();
        cluster.script = attempt -> attempt.region() == 2 ? serve(attempt, 2) : redirect(2, 2);

        assertThat(cluster.runCall(createRead(2)).getRedirectRegions()).containsExactly(0);
        assertThat(cluster.runCall(createRead(2)).getRedirectRegions()).isEmpty();
    }

    /** The first probe starts the lease, and the second one the fetch. */
    private void requestFilter() {
        countProbesOfNewCustomer();
        cluster.advanceMillis(20);
        countProbesOfNewCustomer();
    }

    private void listDeparture(long customer) {
        nextRenewal.addChangesBuilder().setDigestLow(customer);
        cluster.advanceMillis(RENEWAL_MILLIS);
    }

    private Response.Builder createFilterResponse(long feedId) {
        return Response.newBuilder()
                .setNonResidents(NonResidents.newBuilder()
                        .setPosition(LeaseQuery.newBuilder().setFeedId(feedId))
                        .setFilter(nonResidents.toMessage()));
    }

    private int countProbesOfNewCustomer() {
        return countProbes(++lastCustomer);
    }

    private int countProbes(long customer) {
        return cluster.runCall(createRead(customer)).getProbeCount();
    }
}
