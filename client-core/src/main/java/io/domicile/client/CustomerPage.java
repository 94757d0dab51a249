package io.domicile.client;

import io.domicile.protocol.Digest;
import java.util.List;
import java.util.Optional;

/**
 * One page of a listing. It can have fewer customers than its limit, or none, without being the last.
 *
 * @param nextQuery empty on the last page
 */
public record CustomerPage(List<Entry> customers, Optional<CustomerQuery> nextQuery) {
    /**
     * A customer, in a state from after the request for its page.
     *
     * @param id empty only for a quarantined customer whose id is lost or unreadable
     * @param version at least that of the customer's last write
     * @param quarantineReasons all reasons, such as {@code damaged}; empty if the customer is served
     */
    public record Entry(Optional<String> id, Digest digest, long version, String home, List<String> quarantineReasons) {
        /** Omits the id. */
        @Override
        public String toString() {
            return "Entry[digest=" + digest + ", version=" + version + ", home=" + home + "]";
        }
    }
}
