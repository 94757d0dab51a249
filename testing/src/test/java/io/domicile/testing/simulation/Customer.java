package io.domicile.testing.simulation;

import io.domicile.protocol.Digest;
import io.domicile.protocol.Digester;
import io.domicile.protocol.wire.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/** A customer of the workload. Jurisdictions are indexes of {@link Scenario#JURISDICTIONS}. */
record Customer(int index, String id, Digest digest, int issuer) {
    static List<Customer> drawCustomers(RandomGenerator random, int customerCount) {
        return drawCustomers(random, customerCount, false);
    }

    static List<Customer> drawCustomers(RandomGenerator random, int customerCount, boolean haveSameIssuer) {
        return drawCustomers(random, customerCount, haveSameIssuer, new byte[32]);
    }

    /** Fills {@code clusterSecret} with the secret of the customers' digests. */
    static List<Customer> drawCustomers(
            RandomGenerator random, int customerCount, boolean haveSameIssuer, byte[] clusterSecret) {
        random.nextBytes(clusterSecret);
        Digester digester = new Digester(clusterSecret);
        List<Customer> customers = new ArrayList<>();
        for (int index = 0; index < customerCount; index++) {
            int issuer = haveSameIssuer && index > 0
                    ? customers.getFirst().issuer()
                    : random.nextInt(Scenario.JURISDICTIONS.size());
            String id = Scenario.JURISDICTIONS.get(issuer) + ":"
                    + Markers.createIdMarker(index).repeat(2);
            customers.add(new Customer(index, id, digester.computeDigest(id), issuer));
        }
        return customers;
    }

    int getMask() {
        return 1 << index;
    }

    Request.Builder createRequest() {
        return Request.newBuilder()
                .setDigestHigh(digest.high())
                .setDigestLow(digest.low())
                .setIssuer(Scenario.JURISDICTIONS.get(issuer));
    }

    @Override
    public String toString() {
        return "customer " + (char) ('A' + index);
    }
}
