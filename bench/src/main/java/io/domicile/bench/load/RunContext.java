package io.domicile.bench.load;

import io.domicile.bench.check.Customer;
import io.domicile.bench.check.ViolationLog;
import io.domicile.bench.workload.Workload;
import java.util.function.ObjLongConsumer;

/** What all threads of the measurement share. */
record RunContext(
        Workload workload,
        RunClock clock,
        RegionMap regions,
        FaultHistory faults,
        ClusterClients clients,
        ViolationLog violations,
        ObjLongConsumer<Customer> writeListener) {}
