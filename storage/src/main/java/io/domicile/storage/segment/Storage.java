package io.domicile.storage.segment;

/**
 * What all jobs work on.
 *
 * @param shardReader the reader of the shard's thread
 */
record Storage(
        SegmentStoreSettings settings,
        SegmentFiles files,
        SalvageReader salvageReader,
        SegmentLog log,
        DiskSpace space,
        ExtentReader shardReader,
        ExtentSource stepSource) {
    /** Creates a reader for one step, so that its cache never needs invalidation. */
    ExtentReader createStepReader() {
        return new ExtentReader(stepSource, settings);
    }

    /**
     * Appends the customer's next descriptor, in a step.
     *
     * @param replacedExtents the extents that only the previous descriptor lists
     * @return the action that makes reads use the new descriptor
     */
    Runnable writeDescriptor(Customer customer, Descriptor descriptor, long[] replacedExtents) {
        long address = log.appendDescriptor(descriptor, customer.descriptor);
        long[] extents = descriptor.extents();
        customer.shadowedBytes = descriptor.shadowedBytes();
        return () -> {
            customer.descriptor = address;
            customer.extents = extents;
            shardReader.evictExtents(replacedExtents);
        };
    }
}
