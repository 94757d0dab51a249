package io.domicile.storage.segment.index;

import static com.google.protobuf.CodedInputStream.decodeZigZag64;
import static com.google.protobuf.CodedOutputStream.encodeZigZag64;

import io.domicile.protocol.codec.HeaderView;
import io.domicile.storage.segment.format.Address;
import io.domicile.storage.segment.format.DescriptorView;
import io.domicile.storage.segment.format.Runs;
import io.domicile.storage.segment.memtable.ChangeRing;
import io.domicile.storage.segment.table.Entries;
import io.domicile.storage.segment.table.PageMemory;

/**
 * Reads and writes the payload of an index entry: the lengths of the header (4 bytes) and of the state (4), the header and the
 * state as {@link PackedFields}, and the addresses of the live and the dead extents (8 each). The <em>state</em> is what an idle
 * {@link Customer} holds. While the customer is loaded, its handle replaces the state's lengths, and the header ends the payload.
 */
final class EntryCodec {
    private static final int MAX_INITIAL_PAYLOAD_BYTES = 64;

    private static final int STATE_LENGTHS_OFFSET = 4;
    private static final int FIELDS_OFFSET = 8;

    // The fields of the header. Two of its times are stored as the difference from an estimate.
    private static final int SEQUENCE = 0;
    private static final int GENERATION_AND_ATTRIBUTES = 1;
    private static final int VERSION = 2;
    private static final int WATERMARK = 3;
    private static final int LATEST_REQUEST = 4;
    private static final int REQUEST_OFFSET = 5;
    private static final int COMMIT_TIME = 6;
    private static final int CLOCK_READING = 7;

    // The fields whose suffixes have the numbers that most headers lack.
    private static final int JOURNAL_EXPIRY_SUFFIX = CLOCK_READING;
    private static final int FIRST_DEADLINE_SUFFIX = LATEST_REQUEST;
    private static final int WRITE_AGE_SUFFIX = COMMIT_TIME;
    private static final int SUFFIX_COUNT = 3;

    // The fields of the state.
    private static final int FLAGS = 0;
    private static final int DESCRIPTOR = 1;
    private static final int EXTENT_COUNT = 2;
    private static final int DEAD_EXTENT_COUNT = 3;
    private static final int CACHE_ENTRIES = 4;
    private static final int LAST_CHANGE_POSITION = 5;
    private static final int SHADOWED_BYTES = 6;
    private static final int DELTA_FLOOR = 7;

    private static final long MICROS_PER_MILLI = 1_000;

    /** These two rotations make the bits that are usually zero the leading ones. */
    private static final int DESCRIPTOR_ROTATION = 40;

    private static final int CACHE_ENTRIES_ROTATION = 13;

    private final PageMemory memory;
    private final Entries entries;
    private final long[] fields = new long[PackedFields.FIELD_COUNT];
    private final long[] stateFields = new long[PackedFields.FIELD_COUNT];
    private int preparedHeaderLengths;
    private int preparedStateLengths;
    private long journalExpiry;
    private long firstDeadline;
    private long writeAge;
    private int lastPayloadBytes = FIELDS_OFFSET;

    EntryCodec(PageMemory memory, Entries entries) {
        this.memory = memory;
        this.entries = entries;
    }

    /** Copies the numbers of the header to {@code target}, and returns {@link Customer#attributes}. */
    int readHeader(int entry, HeaderView target) {
        long address = entries.getPayloadAddress(entry);
        int lengths = memory.getInt(address);
        PackedFields.readFields(memory, address + FIELDS_OFFSET, lengths, fields);
        target.setSequence(fields[SEQUENCE])
                .setJournalExpiryMillis(
                        PackedFields.readSuffix(memory, address + FIELDS_OFFSET, lengths, JOURNAL_EXPIRY_SUFFIX))
                .setFirstDeadlineMillis(
                        PackedFields.readSuffix(memory, address + FIELDS_OFFSET, lengths, FIRST_DEADLINE_SUFFIX))
                .setWriteAgeMicros(PackedFields.readSuffix(memory, address + FIELDS_OFFSET, lengths, WRITE_AGE_SUFFIX))
                .setGeneration((int) (fields[GENERATION_AND_ATTRIBUTES] >>> Integer.SIZE))
                .setVersion(fields[VERSION])
                .setWatermarkMillis(fields[WATERMARK])
                .setLatestRequestMillis(fields[LATEST_REQUEST])
                .setRequestOffsetMillis(
                        decodeZigZag64(fields[REQUEST_OFFSET]) + fields[LATEST_REQUEST] - fields[WATERMARK])
                .setCommitTime(decodeZigZag64(fields[COMMIT_TIME]) + fields[LATEST_REQUEST] * MICROS_PER_MILLI)
                .setClockReading(fields[CLOCK_READING]);
        return (int) fields[GENERATION_AND_ATTRIBUTES];
    }

    long readSequence(int entry) {
        long address = entries.getPayloadAddress(entry);
        return readHeaderField(address, SEQUENCE);
    }

    /** Writes the numbers of {@code header}, and the attributes of a loaded customer. */
    void writeHeader(Customer customer, HeaderView header) {
        int lengths = encodeHeader(header, customer.attributes);
        int payloadBytes = FIELDS_OFFSET + PackedFields.sumLengths(lengths);
        if (payloadBytes > entries.getPayloadCapacity(customer.entry)) {
            customer.entry = entries.resizeEntry(customer.entry, payloadBytes);
        }
        writeEncodedHeader(entries.getPayloadAddress(customer.entry), lengths);
    }

    private void writeEncodedHeader(long address, int lengths) {
        memory.putInt(address, lengths);
        PackedFields.writeFields(memory, address + FIELDS_OFFSET, lengths, fields);
        PackedFields.writeSuffix(memory, address + FIELDS_OFFSET, lengths, JOURNAL_EXPIRY_SUFFIX, journalExpiry);
        PackedFields.writeSuffix(memory, address + FIELDS_OFFSET, lengths, FIRST_DEADLINE_SUFFIX, firstDeadline);
        PackedFields.writeSuffix(memory, address + FIELDS_OFFSET, lengths, WRITE_AGE_SUFFIX, writeAge);
    }

    static int computeMaxPayloadBytes(int extentCount) {
        return FIELDS_OFFSET + Long.BYTES * (2 * PackedFields.FIELD_COUNT + SUFFIX_COUNT + extentCount);
    }

    /** Encodes a saved customer for {@link #writePreparedEntry}, and returns the size of its payload. */
    int prepareEntry(long descriptorAddress, DescriptorView descriptor, HeaderView header, int attributes) {
        preparedHeaderLengths = encodeHeader(header, attributes);
        stateFields[FLAGS] = Customer.computeSavedFlags(descriptor.wasEverRemoved());
        stateFields[DESCRIPTOR] = Long.rotateLeft(descriptorAddress, DESCRIPTOR_ROTATION);
        stateFields[EXTENT_COUNT] = descriptor.getExtentCount();
        stateFields[DEAD_EXTENT_COUNT] = 0;
        stateFields[CACHE_ENTRIES] = 0;
        stateFields[LAST_CHANGE_POSITION] = 0;
        stateFields[SHADOWED_BYTES] = Customer.roundShadowedBytes(descriptor.getShadowedBytes());
        stateFields[DELTA_FLOOR] = (long) Customer.roundFloorSequence(descriptor.getDeltaFloorSequence());
        preparedStateLengths = PackedFields.computeLengths(stateFields);
        return FIELDS_OFFSET
                + PackedFields.sumLengths(preparedHeaderLengths)
                + PackedFields.sumLengths(preparedStateLengths)
                + Long.BYTES * descriptor.getExtentCount();
    }

    void writePreparedEntry(int entry, long[] extents) {
        long address = entries.getPayloadAddress(entry);
        writeEncodedHeader(address, preparedHeaderLengths);
        writeState(address, preparedStateLengths, extents, Runs.EMPTY);
    }

    /**
     * Adds an extent to the dead ones of a customer that is not loaded, unless it is live. Returns false, without a change, if the
     * entry is full, or if the customer has no descriptor or {@link Customer#isFenced}.
     */
    boolean tryAddExtent(int entry, long extent) {
        long address = entries.getPayloadAddress(entry);
        int lengths = memory.getInt(address + STATE_LENGTHS_OFFSET);
        long stateAddress = getStateAddress(address);
        long extentsAddress = stateAddress + PackedFields.sumLengths(lengths);
        PackedFields.readFields(memory, stateAddress, lengths, stateFields);
        for (int index = 0; index < stateFields[EXTENT_COUNT]; index++) {
            if (memory.getLong(extentsAddress + (long) Long.BYTES * index) == extent) {
                return true;
            }
        }
        int extentCount = (int) (stateFields[EXTENT_COUNT] + stateFields[DEAD_EXTENT_COUNT]);
        int generation = (int) (readHeaderField(address, GENERATION_AND_ATTRIBUTES) >>> Integer.SIZE);
        if (stateFields[DESCRIPTOR] == Address.NONE
                || Customer.isFenced((int) stateFields[FLAGS], generation)
                || computeMaxPayloadBytes(extentCount + 1) > entries.getMaxPayloadBytes()) {
            return false;
        }
        stateFields[DEAD_EXTENT_COUNT]++;
        int newLengths = PackedFields.computeLengths(stateFields);
        int oldOffset = (int) (extentsAddress - address);
        int newOffset = (int) (stateAddress - address) + PackedFields.sumLengths(newLengths);
        address = entries.getPayloadAddress(entries.resizeEntry(entry, newOffset + Long.BYTES * (extentCount + 1)));
        for (int index = extentCount - 1; newOffset != oldOffset && index >= 0; index--) {
            long extentOffset = (long) Long.BYTES * index;
            memory.putLong(address + newOffset + extentOffset, memory.getLong(address + oldOffset + extentOffset));
        }
        memory.putLong(address + newOffset + (long) Long.BYTES * extentCount, extent);
        memory.putInt(address + STATE_LENGTHS_OFFSET, newLengths);
        PackedFields.writeFields(memory, getStateAddress(address), newLengths, stateFields);
        return true;
    }

    /** Predicts the size of a new entry, since consecutive customers are often alike. */
    int estimatePayloadBytes() {
        return Math.min(lastPayloadBytes, MAX_INITIAL_PAYLOAD_BYTES);
    }

    /** Gives a new entry an empty header and state. */
    void clearPayload(int entry) {
        long address = entries.getPayloadAddress(entry);
        memory.putLong(address, 0);
    }

    int readHandle(int entry) {
        long address = entries.getPayloadAddress(entry);
        return memory.getInt(address + STATE_LENGTHS_OFFSET);
    }

    /** Moves the state from the entry of a new {@code customer} into that object. */
    void loadState(Customer customer, int handle) {
        long address = entries.getPayloadAddress(customer.entry);
        long generationAndAttributes = readHeaderField(address, GENERATION_AND_ATTRIBUTES);
        customer.generation = (int) (generationAndAttributes >>> Integer.SIZE);
        customer.attributes = (int) generationAndAttributes;
        customer.sequence = readHeaderField(address, SEQUENCE);

        int lengths = memory.getInt(address + STATE_LENGTHS_OFFSET);
        long stateAddress = getStateAddress(address);
        PackedFields.readFields(memory, stateAddress, lengths, fields);
        long extentsAddress = stateAddress + PackedFields.sumLengths(lengths);
        customer.flags = (int) fields[FLAGS];
        customer.descriptor = Long.rotateRight(fields[DESCRIPTOR], DESCRIPTOR_ROTATION);
        customer.extents = readExtents(extentsAddress, (int) fields[EXTENT_COUNT]);
        customer.deadExtents = readExtents(
                extentsAddress + (long) Long.BYTES * customer.extents.length, (int) fields[DEAD_EXTENT_COUNT]);
        customer.setCacheEntries(Long.rotateRight(fields[CACHE_ENTRIES], CACHE_ENTRIES_ROTATION));
        customer.lastChangePosition = fields[LAST_CHANGE_POSITION] + ChangeRing.NO_POSITION;
        customer.setShadowedBytes(fields[SHADOWED_BYTES]);
        customer.setDeltaFloorSequence(fields[DELTA_FLOOR]);
        memory.putInt(address + STATE_LENGTHS_OFFSET, handle);
        entries.setLoaded(customer.entry, true);
    }

    /** Moves the state of an idle customer into its entry, or returns false if no entry is large enough. */
    boolean tryStoreState(Customer customer) {
        int lengths = encodeState(customer);
        long address = entries.getPayloadAddress(customer.entry);
        long payloadBytes = getStateAddress(address)
                - address
                + PackedFields.sumLengths(lengths)
                + (long) Long.BYTES * (customer.extents.length + customer.deadExtents.length);
        if (payloadBytes > entries.getMaxPayloadBytes()) {
            return false;
        }
        lastPayloadBytes = (int) payloadBytes;
        entries.setLoaded(customer.entry, false);
        writeState(
                entries.getPayloadAddress(entries.resizeEntry(customer.entry, lastPayloadBytes)),
                lengths,
                customer.extents,
                customer.deadExtents);
        return true;
    }

    /** The customer is not loaded. */
    boolean hasDescriptor(int entry) {
        long address = entries.getPayloadAddress(entry);
        return PackedFields.readField(
                        memory, getStateAddress(address), memory.getInt(address + STATE_LENGTHS_OFFSET), DESCRIPTOR)
                != Address.NONE;
    }

    /** Fills {@link #fields}, and returns their lengths. */
    private int encodeHeader(HeaderView header, int attributes) {
        fields[SEQUENCE] = header.getSequence();
        fields[GENERATION_AND_ATTRIBUTES] =
                ((long) header.getGeneration() << Integer.SIZE) | Integer.toUnsignedLong(attributes);
        fields[VERSION] = header.getVersion();
        fields[WATERMARK] = header.getWatermarkMillis();
        fields[LATEST_REQUEST] = header.getLatestRequestMillis();
        fields[REQUEST_OFFSET] =
                encodeZigZag64(header.getRequestOffsetMillis() - fields[LATEST_REQUEST] + fields[WATERMARK]);
        fields[COMMIT_TIME] = encodeZigZag64(header.getCommitTime() - fields[LATEST_REQUEST] * MICROS_PER_MILLI);
        fields[CLOCK_READING] = header.getClockReading();
        journalExpiry = header.getJournalExpiryMillis() & PackedFields.MAX_SUFFIX;
        firstDeadline = header.getFirstDeadlineMillis() & PackedFields.MAX_SUFFIX;
        writeAge = header.getWriteAgeMicros() & PackedFields.MAX_SUFFIX;
        int lengths =
                PackedFields.addSuffixLength(PackedFields.computeLengths(fields), JOURNAL_EXPIRY_SUFFIX, journalExpiry);
        lengths = PackedFields.addSuffixLength(lengths, WRITE_AGE_SUFFIX, writeAge);
        return PackedFields.addSuffixLength(lengths, FIRST_DEADLINE_SUFFIX, firstDeadline);
    }

    /** Fills {@link #stateFields}, and returns their lengths. */
    private int encodeState(Customer customer) {
        stateFields[FLAGS] = customer.flags;
        stateFields[DESCRIPTOR] = Long.rotateLeft(customer.descriptor, DESCRIPTOR_ROTATION);
        stateFields[EXTENT_COUNT] = customer.extents.length;
        stateFields[DEAD_EXTENT_COUNT] = customer.deadExtents.length;
        stateFields[CACHE_ENTRIES] = Long.rotateLeft(customer.getCacheEntries(), CACHE_ENTRIES_ROTATION);
        stateFields[LAST_CHANGE_POSITION] = customer.lastChangePosition - ChangeRing.NO_POSITION;
        stateFields[SHADOWED_BYTES] = customer.getShadowedBytes();
        stateFields[DELTA_FLOOR] = customer.getDeltaFloorSequence();
        return PackedFields.computeLengths(stateFields);
    }

    /** Writes {@link #stateFields} and the extents behind the header of the payload at {@code address}. */
    private void writeState(long address, int lengths, long[] extents, long[] deadExtents) {
        long stateAddress = getStateAddress(address);
        long extentsAddress = stateAddress + PackedFields.sumLengths(lengths);
        memory.putInt(address + STATE_LENGTHS_OFFSET, lengths);
        PackedFields.writeFields(memory, stateAddress, lengths, stateFields);
        writeExtents(extentsAddress, extents);
        writeExtents(extentsAddress + (long) Long.BYTES * extents.length, deadExtents);
    }

    private long readHeaderField(long address, int index) {
        return PackedFields.readField(memory, address + FIELDS_OFFSET, memory.getInt(address), index);
    }

    private long getStateAddress(long address) {
        return address + FIELDS_OFFSET + PackedFields.sumLengths(memory.getInt(address));
    }

    private long[] readExtents(long address, int count) {
        long[] extents = count == 0 ? Runs.EMPTY : new long[count];
        for (int index = 0; index < count; index++) {
            extents[index] = memory.getLong(address + (long) Long.BYTES * index);
        }
        return extents;
    }

    private void writeExtents(long address, long[] extents) {
        for (int index = 0; index < extents.length; index++) {
            memory.putLong(address + (long) Long.BYTES * index, extents[index]);
        }
    }
}
