package io.domicile.core.recovery;

import java.util.OptionalInt;

/**
 * What the operator of {@code region recover} states about the lost history.
 *
 * @param highestRecovery an upper bound of the incarnations that earlier recoveries of any jurisdiction have started
 * @param hasErasureFiles the operator has given receipts or audit logs
 * @param acceptsLostErasures the operator accepts that erased customers can reappear
 */
public record Attestation(OptionalInt highestRecovery, boolean hasErasureFiles, boolean acceptsLostErasures) {
    public static final Attestation NONE = new Attestation(OptionalInt.empty(), false, false);
}
