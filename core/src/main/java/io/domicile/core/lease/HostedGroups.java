package io.domicile.core.lease;

import io.domicile.core.raft.RaftGroup;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The groups that a shard hosts. */
public interface HostedGroups {
    List<RaftGroup> getGroups();

    /** Returns the groups that are not suspended. Later changes do not affect the list. */
    List<RaftGroup> getActiveGroups();

    /** Returns a number that changes whenever a group is added or removed, or the map may list other replicas. */
    long getLayoutVersion();

    @Nullable
    RaftGroup findGroup(int partition, int home);
}
