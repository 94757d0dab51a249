package io.domicile.core.runtime;

import io.domicile.protocol.MoveId;
import io.domicile.protocol.wire.ErasureStatement;
import io.domicile.protocol.wire.Volume;

/** Creates the statements that nodes and backup agents sign. */
public final class Statements {
    private static final int STATEMENT_FORMAT_VERSION = 2;

    private Statements() {}

    public static ErasureStatement createStatement(
            String clusterId, String holderName, long diskId, MoveId moveId, long wallMillis, Volume volume) {
        return ErasureStatement.newBuilder()
                .setFormatVersion(STATEMENT_FORMAT_VERSION)
                .setClusterId(clusterId)
                .setNode(holderName)
                .setDiskId(diskId)
                .setMoveId(moveId.toString())
                .setErasedAtMillis(wallMillis)
                .setVolume(volume)
                .build();
    }
}
