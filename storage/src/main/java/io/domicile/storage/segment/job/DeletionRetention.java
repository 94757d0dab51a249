package io.domicile.storage.segment.job;

/** Whether a customer's oldest run keeps deletions, which shadow nothing there. The shard's thread sets it for the steps. */
public final class DeletionRetention {
    private volatile boolean isEnabled;

    public void setEnabled(boolean enabled) {
        isEnabled = enabled;
    }

    boolean isEnabled() {
        return isEnabled;
    }
}
