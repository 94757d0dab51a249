package io.domicile.core.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.core.host.ShardIdentity;
import io.domicile.core.runtime.LocalShard;
import io.domicile.protocol.Digest;
import io.domicile.protocol.wire.Placement;
import java.util.List;
import org.junit.jupiter.api.Test;

class MarkedCustomersTest {
    @Test
    void omitsCatalogFromRolledBackCustomers() {
        MarkedCustomers marked = new MarkedCustomers(
                new LocalShard(new ShardIdentity(RecoveryProcedureTest.TOPOLOGY, 0, 0, 1, false, List.of())));
        Placement rolledBack = Placement.newBuilder().setIntactSequence(1).build();
        Digest customer = new Digest(1, 2);

        marked.observePlacement(Digest.MAX, Placement.getDefaultInstance(), rolledBack);
        marked.observePlacement(customer, Placement.getDefaultInstance(), rolledBack);

        assertThat(marked.createStatus().getRolledBackCustomersList()).containsExactly(customer.toString());
    }
}
