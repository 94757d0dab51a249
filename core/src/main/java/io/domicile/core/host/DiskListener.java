package io.domicile.core.host;

/** Receives what a shard learns about its node's disk, on the shard's thread. It must not call back into the shard. */
public interface DiskListener {
    /** The start is durable. From now on, the shard remembers by itself that its disk is untrusted. */
    void handleDurableStart();

    /** Another node has recognized an old state of the disk. The host makes the node's other shards distrust it too. */
    void handleOldDisk();

    /**
     * The node must never run on this disk again, so the host stops it. The call may be repeated.
     *
     * @param reason one line for the operator that says what to do
     */
    void handleRejectedDisk(String reason);

    /**
     * The witnesses cannot prove that the jurisdiction never had data, so the host asks the operator. The call is repeated, and
     * must not block.
     *
     * @return whether the operator has confirmed that, after the first such call on this disk
     */
    default boolean requestFoundingConfirmation() {
        return false;
    }
}
