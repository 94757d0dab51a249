package io.domicile.bench.load;

import io.domicile.bench.BenchCluster;
import io.domicile.client.DomicileClient;
import io.domicile.protocol.Role;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** The clients of each region. All threads share them, so that requests form large batches. */
final class ClientPool implements AutoCloseable {
    private final RegionMap regions;
    private final List<DomicileClient> appClients = new ArrayList<>();
    private final List<DomicileClient> adminClients = new ArrayList<>();

    ClientPool(RegionMap regions) {
        this.regions = regions;
    }

    void openClients(BenchCluster cluster, int ioThreadCount) throws IOException {
        for (String region : regions.getRegionNames()) {
            appClients.add(cluster.openClient(region, Role.APP, ioThreadCount));
            adminClients.add(cluster.openClient(region, Role.ADMIN, 1));
        }
    }

    DomicileClient getAppClient(int region) {
        return appClients.get(region);
    }

    /** Returns the client of {@code home}, or of the nearest live region. */
    DomicileClient getLiveAppClient(int jurisdiction, int home) {
        return appClients.get(regions.findLiveRegion(RegionMap.getRegion(jurisdiction, home)));
    }

    DomicileClient getLiveAdminClient(int jurisdiction, int home) {
        return adminClients.get(regions.findLiveRegion(RegionMap.getRegion(jurisdiction, home)));
    }

    @Override
    public void close() {
        appClients.forEach(DomicileClient::close);
        adminClients.forEach(DomicileClient::close);
    }
}
