package io.domicile.transport;

import io.domicile.protocol.Limits;
import io.domicile.protocol.Role;
import io.domicile.protocol.Topology;
import java.security.cert.X509Certificate;
import java.util.Arrays;
import java.util.List;
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;
import javax.naming.ldap.Rdn;

/** A certificate's subject: {@code O=<cluster id>, ST=<jurisdiction>, L=<region>, OU=<role>, CN=<name>}. */
public record Identity(String clusterId, String jurisdiction, String region, Role role, String name) {
    /**
     * Parses the subject without verifying the certificate.
     *
     * @throws IllegalArgumentException if an attribute is missing or repeated, or the role is unknown
     */
    public static Identity parseCertificate(X509Certificate certificate) {
        List<Rdn> subject;
        try {
            subject = new LdapName(certificate.getSubjectX500Principal().getName()).getRdns();
        } catch (InvalidNameException e) {
            throw new IllegalArgumentException("the certificate's subject is malformed", e);
        }
        String roleName = getAttribute(subject, "OU");
        Role role = Role.findRole(roleName)
                .orElseThrow(() -> new IllegalArgumentException("the certificate's OU must be one of "
                        + Arrays.stream(Role.values()).map(Role::getRoleName).toList()));
        return new Identity(
                getAttribute(subject, "O"),
                getAttribute(subject, "ST"),
                getAttribute(subject, "L"),
                role,
                getAttribute(subject, "CN"));
    }

    /**
     * Returns whether {@code topology} refuses this certificate: that of a removed node, of a revoked user, or of a user
     * whose region has been replaced.
     */
    public boolean isRevoked(Topology topology) {
        if (role == Role.NODE) {
            // A user may have the name of a listed node, and its revocation must not affect that node.
            return topology.findNode(name)
                    .map(node -> node.state() == Topology.NodeState.REMOVED)
                    .orElseGet(() -> topology.findJurisdiction(jurisdiction).stream()
                            .anyMatch(map -> map.revokedUsers().contains(new Topology.User(region, name))));
        }
        return topology.findRegion(region)
                .filter(location -> location.jurisdiction().name().equals(jurisdiction))
                .map(location -> location.jurisdiction().revokedUsers().contains(new Topology.User(region, name)))
                .orElse(true);
    }

    /** Returns the reason to give when {@link #isRevoked} holds. */
    public String describeRevocation() {
        return role == Role.NODE
                ? "node " + name + " was removed from the cluster"
                : "user " + name + " of region " + region + " was revoked, or the region was replaced";
    }

    private static String getAttribute(List<Rdn> subject, String type) {
        List<Rdn> matches =
                subject.stream().filter(rdn -> rdn.getType().equals(type)).toList();
        if (matches.size() != 1
                || !(matches.get(0).getValue() instanceof String value)
                || !Topology.User.isValidAttribute(value)) {
            throw new IllegalArgumentException("the certificate's subject needs exactly one printable " + type
                    + " of at most " + Limits.MAX_SUBJECT_ATTRIBUTE_LENGTH + " characters");
        }
        return value;
    }
}
