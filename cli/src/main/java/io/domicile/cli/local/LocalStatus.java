package io.domicile.cli.local;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.domicile.cli.directory.CredentialFiles;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The processes and files of a local cluster. All paths are absolute.
 *
 * @param credentials by region, then by role
 */
public record LocalStatus(
        String clusterId,
        Path directory,
        String cpuList,
        int shardCount,
        int partitionCount,
        List<Node> nodes,
        List<Backup> backups,
        Map<String, Map<String, CredentialFiles>> credentials) {
    /**
     * One node.
     *
     * @param pid null if the node is down
     * @param replicaCount the partitions in which the node votes
     * @param endpoint where the Java client connects
     * @param directory holds everything that the node writes
     */
    public record Node(
            String name,
            String jurisdiction,
            String region,
            ProcessState state,

            @JsonInclude(JsonInclude.Include.ALWAYS) @Nullable
            Long pid,

            int replicaCount,
            String endpoint,
            String httpUrl,
            Path directory,
            Path dataDirectory) {}

    /**
     * One backup agent.
     *
     * @param pid null if the agent is down
     * @param directory holds everything that the agent writes
     */
    public record Backup(
            String name,
            String jurisdiction,
            String region,
            ProcessState state,

            @JsonInclude(JsonInclude.Include.ALWAYS) @Nullable
            Long pid,

            Path directory) {}
}
