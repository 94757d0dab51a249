package io.domicile.core.catalog;

import io.domicile.protocol.Limits;
import io.domicile.protocol.Topology;
import io.domicile.protocol.Topology.Jurisdiction;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** The changes of a map's backup agents, with the conventions of {@link MapEdits}. */
public final class BackupEdits {
    private static final long MAX_RETENTION_SECONDS = TimeUnit.DAYS.toSeconds(3_660);
    private static final int MAX_PORT = 65_535;

    private BackupEdits() {}

    /** Also enables the feed, which the agent reads. */
    public static Jurisdiction addBackup(Topology topology, Topology.Backup backup) {
        Jurisdiction map = MapEdits.locateRegion(topology, backup.region()).jurisdiction();
        if (map.backups().contains(backup) && !backup.retired()) {
            return map;
        }
        Topology.requireValidName(backup.name());
        require(
                topology.findNode(backup.name()).isEmpty()
                        && topology.jurisdictions().stream()
                                .allMatch(each -> each.findBackup(backup.name()).isEmpty()),
                "a node or a backup agent named '" + backup.name() + "' exists or existed; names are never reused");
        require(
                !map.revokedUsers().contains(new Topology.User(backup.region(), backup.name())),
                "the certificates named '" + backup.name() + "' were revoked; names are never reused");
        require(
                backup.retentionSeconds() >= 1 && backup.retentionSeconds() <= MAX_RETENTION_SECONDS,
                "the retention must be from 1 s to " + TimeUnit.SECONDS.toDays(MAX_RETENTION_SECONDS) + " days");
        require(
                !backup.retired() && backup.diskId().matches("[0-9a-f]{16}"),
                "a new backup agent needs a disk_id of 16 hexadecimal digits, and cannot be retired");
        require(
                map.backups().size() < Limits.MAX_BACKUPS,
                "a jurisdiction can list at most " + Limits.MAX_BACKUPS + " backup agents, including removed ones");
        require(
                map.backups().stream().noneMatch(other -> other.diskId().equals(backup.diskId())),
                "another agent has the same disk_id");
        requireUsableAddress(topology, backup);
        MapDraft draft = new MapDraft(topology, map);
        draft.setBackups(
                Stream.concat(map.backups().stream(), Stream.of(backup)).toList());
        if (map.feedRetentionSeconds() == 0) {
            draft.setFeedRetention(Limits.DEFAULT_FEED_RETENTION_SECONDS);
        }
        return draft.build();
    }

    /** Records that the agent's repository is destroyed, so that no erasure waits for it. */
    public static Jurisdiction retireBackup(Topology topology, String jurisdiction, String name) {
        Jurisdiction map = topology.findJurisdiction(jurisdiction).orElseThrow();
        require(
                map.findBackup(name).isPresent(),
                "jurisdiction " + jurisdiction + " has no backup agent named '" + name + "'");
        MapDraft draft = new MapDraft(topology, map);
        draft.setBackups(map.backups().stream()
                .map(backup -> backup.name().equals(name) ? backup.asRetired() : backup)
                .toList());
        return draft.build();
    }

    private static void requireUsableAddress(Topology topology, Topology.Backup backup) {
        require(
                !backup.host().isBlank() && backup.port() >= 1 && backup.port() <= MAX_PORT,
                "a backup agent needs a host, and a port from 1 to " + MAX_PORT);
        boolean isUsed = topology.listNodes().stream()
                        .anyMatch(node -> node.state() != Topology.NodeState.REMOVED
                                && node.host().equals(backup.host())
                                && NodeAddress.fromNode(node).listPorts().contains(backup.port()))
                || topology.jurisdictions().stream()
                        .flatMap(map -> map.listActiveBackups().stream())
                        .anyMatch(other -> other.host().equals(backup.host()) && other.port() == backup.port());
        require(!isUsed, "a node or another agent already uses port " + backup.port() + " on host " + backup.host());
    }

    private static void require(boolean condition, String message) {
        if (!condition) {
            throw new IllegalArgumentException(message);
        }
    }
}
