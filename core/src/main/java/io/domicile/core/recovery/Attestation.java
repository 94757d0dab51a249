package io.domicile.core.recovery;

import java.util.Collection;
import java.util.List;
import java.util.OptionalInt;
import java.util.TreeSet;

/**
 * What the operator of {@code region recover} states about the lost history.
 *
 * @param highestRecovery an upper bound of the incarnations that earlier recoveries of any jurisdiction have started
 * @param hasErasureFiles the operator has given receipts or audit logs
 * @param acceptsLostErasures the operator accepts that erased customers can reappear
 * @param acceptsLostMoves the operator accepts that customers can be served in a jurisdiction that they had left
 * @param absentNames the backup agents, regions and jurisdictions that the maps lack, and that hold no data
 */
public record Attestation(
        OptionalInt highestRecovery,
        boolean hasErasureFiles,
        boolean acceptsLostErasures,
        boolean acceptsLostMoves,
        List<String> absentNames) {
    public static final Attestation NONE = new Attestation(OptionalInt.empty(), false, false);

    /** Creates an attestation that accepts no lost move, and has no {@code absentNames}. */
    public Attestation(OptionalInt highestRecovery, boolean hasErasureFiles, boolean acceptsLostErasures) {
        this(highestRecovery, hasErasureFiles, acceptsLostErasures, false, List.of());
    }

    /**
     * Requires that {@link #absentNames} has each of {@code unlistedNames}. A recovery would forget the data that they hold.
     *
     * @param kind precedes the name in the message, such as "backup agent"
     * @throws AttestationCheck.RefusedException with the first name that is not attested
     */
    public void requireAbsent(String kind, Collection<String> unlistedNames) {
        for (String name : new TreeSet<>(unlistedNames)) {
            if (!absentNames.contains(name)) {
                throw new AttestationCheck.RefusedException(
                        ("nothing was changed, because neither cluster.json nor any node lists %1$s %2$s, which can hold customers."
                                        + " Install the current configuration, which the hosts of %2$s have. If %2$s does not exist,"
                                        + " or its disks are destroyed, add --attest-absent %2$s.")
                                .formatted(kind, name));
            }
        }
    }
}
