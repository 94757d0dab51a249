package io.domicile.protocol.codec;

import static io.domicile.protocol.codec.ProtoReader.FIXED64;
import static io.domicile.protocol.codec.ProtoReader.LENGTH_DELIMITED;
import static io.domicile.protocol.codec.ProtoReader.VARINT;

import io.domicile.protocol.Quarantine;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.protocol.wire.Placement;
import io.domicile.protocol.wire.Residence;
import io.domicile.protocol.wire.Work;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A reusable {@link CustomerHeader}. It refers to no encoded bytes, so it stays valid after they are reused. */
public final class HeaderView {
    private static final HeaderView EMPTY = new HeaderView();

    private long sequence;
    private long version;
    private long watermarkMillis;
    private long latestRequestMillis;
    private long requestOffsetMillis;
    private long clockReading;
    private long commitTime;
    private long firstDeadlineMillis;
    private long journalExpiryMillis;
    private long writeAgeMicros;
    private int generation;
    private boolean hasUnfinishedMoves;
    private @Nullable Placement placement;
    private @Nullable Work work;

    public long getSequence() {
        return sequence;
    }

    public HeaderView setSequence(long sequence) {
        this.sequence = sequence;
        return this;
    }

    public long getVersion() {
        return version;
    }

    public HeaderView setVersion(long version) {
        this.version = version;
        return this;
    }

    public long getWatermarkMillis() {
        return watermarkMillis;
    }

    public HeaderView setWatermarkMillis(long watermarkMillis) {
        this.watermarkMillis = watermarkMillis;
        return this;
    }

    public long getLatestRequestMillis() {
        return latestRequestMillis;
    }

    public HeaderView setLatestRequestMillis(long latestRequestMillis) {
        this.latestRequestMillis = latestRequestMillis;
        return this;
    }

    public long getRequestOffsetMillis() {
        return requestOffsetMillis;
    }

    public HeaderView setRequestOffsetMillis(long requestOffsetMillis) {
        this.requestOffsetMillis = requestOffsetMillis;
        return this;
    }

    public long getClockReading() {
        return clockReading;
    }

    public HeaderView setClockReading(long clockReading) {
        this.clockReading = clockReading;
        return this;
    }

    public long getCommitTime() {
        return commitTime;
    }

    public HeaderView setCommitTime(long commitTime) {
        this.commitTime = commitTime;
        return this;
    }

    public long getFirstDeadlineMillis() {
        return firstDeadlineMillis;
    }

    public HeaderView setFirstDeadlineMillis(long firstDeadlineMillis) {
        this.firstDeadlineMillis = firstDeadlineMillis;
        return this;
    }

    public long getJournalExpiryMillis() {
        return journalExpiryMillis;
    }

    public HeaderView setJournalExpiryMillis(long journalExpiryMillis) {
        this.journalExpiryMillis = journalExpiryMillis;
        return this;
    }

    public long getWriteAgeMicros() {
        return writeAgeMicros;
    }

    public HeaderView setWriteAgeMicros(long writeAgeMicros) {
        this.writeAgeMicros = writeAgeMicros;
        return this;
    }

    /** Returns a commit time after which no user record has changed while the customer resided here, or 0 if none ever has. */
    public long getLastWriteTime() {
        return commitTime - writeAgeMicros;
    }

    public int getGeneration() {
        return generation;
    }

    public HeaderView setGeneration(int generation) {
        this.generation = generation;
        return this;
    }

    public boolean hasUnfinishedMoves() {
        return hasUnfinishedMoves;
    }

    public HeaderView setHasUnfinishedMoves(boolean hasUnfinishedMoves) {
        this.hasUnfinishedMoves = hasUnfinishedMoves;
        return this;
    }

    /** Returns whether the customer is served in this jurisdiction, or only waits for a cutover. */
    public static boolean isResident(Placement placement) {
        Residence residence = placement.getResidence();
        return residence == Residence.RESIDENCE_RESIDENT || residence == Residence.RESIDENCE_FROZEN;
    }

    /** Returns whether the customer is resident, and its header has no quarantine mark. */
    public static boolean isServed(Placement placement) {
        return isResident(placement) && !Quarantine.isQuarantined(placement);
    }

    public boolean hasPlacement() {
        return placement != null;
    }

    /** Returns the default instance unless {@link #hasPlacement}. */
    public Placement getPlacement() {
        return placement != null ? placement : Placement.getDefaultInstance();
    }

    public HeaderView setPlacement(@Nullable Placement placement) {
        this.placement = placement;
        return this;
    }

    public @Nullable Work getWork() {
        return work;
    }

    public HeaderView setWork(@Nullable Work work) {
        this.work = work;
        return this;
    }

    public HeaderView copyFrom(HeaderView other) {
        sequence = other.sequence;
        version = other.version;
        watermarkMillis = other.watermarkMillis;
        latestRequestMillis = other.latestRequestMillis;
        requestOffsetMillis = other.requestOffsetMillis;
        clockReading = other.clockReading;
        generation = other.generation;
        hasUnfinishedMoves = other.hasUnfinishedMoves;
        placement = other.placement;
        commitTime = other.commitTime;
        firstDeadlineMillis = other.firstDeadlineMillis;
        journalExpiryMillis = other.journalExpiryMillis;
        writeAgeMicros = other.writeAgeMicros;
        work = other.work;
        return this;
    }

    public HeaderView copyFrom(CustomerHeader header) {
        sequence = header.getSequence();
        version = header.getVersion();
        watermarkMillis = header.getWatermarkMillis();
        latestRequestMillis = header.getLatestRequestMillis();
        requestOffsetMillis = header.getRequestOffsetMillis();
        clockReading = header.getClockReading();
        generation = header.getGeneration();
        hasUnfinishedMoves = header.getHasUnfinishedMoves();
        placement = header.hasPlacement() ? header.getPlacement() : null;
        commitTime = header.getCommitTime();
        firstDeadlineMillis = header.getFirstDeadlineMillis();
        journalExpiryMillis = header.getJournalExpiryMillis();
        writeAgeMicros = header.getWriteAgeMicros();
        work = header.hasWork() ? header.getWork() : null;
        return this;
    }

    public HeaderView clear() {
        return copyFrom(EMPTY);
    }

    /** Merges the remaining fields of {@code reader} into this header. Only a placement or work allocates. */
    public void mergeFields(ProtoReader reader) {
        mergeFields(reader, encoded -> encoded.parseMessage(Placement.parser()));
    }

    public void mergeFields(ProtoReader reader, Function<Slice, Placement> placementDecoder) {
        while (reader.hasRemaining()) {
            int tag = reader.readTag();
            switch (tag) {
                case (CustomerHeader.SEQUENCE_FIELD_NUMBER << 3) | VARINT -> sequence = reader.readVarint();
                case (CustomerHeader.VERSION_FIELD_NUMBER << 3) | VARINT -> version = reader.readVarint();
                case (CustomerHeader.WATERMARK_MILLIS_FIELD_NUMBER << 3) | VARINT ->
                    watermarkMillis = reader.readVarint();
                case (CustomerHeader.LATEST_REQUEST_MILLIS_FIELD_NUMBER << 3) | VARINT ->
                    latestRequestMillis = reader.readVarint();
                case (CustomerHeader.REQUEST_OFFSET_MILLIS_FIELD_NUMBER << 3) | VARINT ->
                    requestOffsetMillis = reader.readVarint();
                case (CustomerHeader.GENERATION_FIELD_NUMBER << 3) | VARINT -> generation = (int) reader.readVarint();
                case (CustomerHeader.HAS_UNFINISHED_MOVES_FIELD_NUMBER << 3) | VARINT ->
                    hasUnfinishedMoves = reader.readBool();
                case (CustomerHeader.PLACEMENT_FIELD_NUMBER << 3) | LENGTH_DELIMITED ->
                    mergePlacement(reader, placementDecoder);
                case (CustomerHeader.CLOCK_READING_FIELD_NUMBER << 3) | FIXED64 -> clockReading = reader.readFixed64();
                case (CustomerHeader.COMMIT_TIME_FIELD_NUMBER << 3) | FIXED64 -> commitTime = reader.readFixed64();
                case (CustomerHeader.WORK_FIELD_NUMBER << 3) | LENGTH_DELIMITED -> mergeWork(reader);
                case (CustomerHeader.FIRST_DEADLINE_MILLIS_FIELD_NUMBER << 3) | VARINT ->
                    firstDeadlineMillis = reader.readVarint();
                case (CustomerHeader.JOURNAL_EXPIRY_MILLIS_FIELD_NUMBER << 3) | VARINT ->
                    journalExpiryMillis = reader.readVarint();
                case (CustomerHeader.WRITE_AGE_MICROS_FIELD_NUMBER << 3) | VARINT ->
                    writeAgeMicros = reader.readVarint();
                default -> reader.skipField(tag);
            }
        }
    }

    /** Writes this header as field {@code fieldNumber} of an enclosing message. */
    public void writeTo(ProtoWriter writer, int fieldNumber) {
        int messageOffset = writer.beginMessage(fieldNumber);
        writeFields(writer);
        writer.endMessage(messageOffset);
    }

    /** Writes the fields of this header without a tag or a length. */
    public void writeFields(ProtoWriter writer) {
        writer.writeVarint(CustomerHeader.SEQUENCE_FIELD_NUMBER, sequence);
        writer.writeVarint(CustomerHeader.VERSION_FIELD_NUMBER, version);
        writer.writeVarint(CustomerHeader.WATERMARK_MILLIS_FIELD_NUMBER, watermarkMillis);
        writer.writeVarint(CustomerHeader.LATEST_REQUEST_MILLIS_FIELD_NUMBER, latestRequestMillis);
        writer.writeVarint(CustomerHeader.GENERATION_FIELD_NUMBER, Integer.toUnsignedLong(generation));
        writer.writeBool(CustomerHeader.HAS_UNFINISHED_MOVES_FIELD_NUMBER, hasUnfinishedMoves);
        if (placement != null) {
            writer.writeMessage(CustomerHeader.PLACEMENT_FIELD_NUMBER, placement);
        }
        writer.writeVarint(CustomerHeader.REQUEST_OFFSET_MILLIS_FIELD_NUMBER, requestOffsetMillis);
        writer.writeFixed64(CustomerHeader.COMMIT_TIME_FIELD_NUMBER, commitTime);
        if (work != null) {
            writer.writeMessage(CustomerHeader.WORK_FIELD_NUMBER, work);
        }
        writer.writeVarint(CustomerHeader.FIRST_DEADLINE_MILLIS_FIELD_NUMBER, firstDeadlineMillis);
        writer.writeVarint(CustomerHeader.JOURNAL_EXPIRY_MILLIS_FIELD_NUMBER, journalExpiryMillis);
        writer.writeVarint(CustomerHeader.WRITE_AGE_MICROS_FIELD_NUMBER, writeAgeMicros);
        writer.writeFixed64(CustomerHeader.CLOCK_READING_FIELD_NUMBER, clockReading);
    }

    public CustomerHeader toMessage() {
        CustomerHeader.Builder header = CustomerHeader.newBuilder()
                .setSequence(sequence)
                .setVersion(version)
                .setWatermarkMillis(watermarkMillis)
                .setLatestRequestMillis(latestRequestMillis)
                .setRequestOffsetMillis(requestOffsetMillis)
                .setGeneration(generation)
                .setHasUnfinishedMoves(hasUnfinishedMoves)
                .setClockReading(clockReading)
                .setFirstDeadlineMillis(firstDeadlineMillis)
                .setJournalExpiryMillis(journalExpiryMillis)
                .setWriteAgeMicros(writeAgeMicros)
                .setCommitTime(commitTime);
        if (work != null) {
            header.setWork(work);
        }
        return (placement != null ? header.setPlacement(placement) : header).build();
    }

    private void mergeWork(ProtoReader reader) {
        Work parsed = reader.readBytes(new Slice()).parseMessage(Work.parser());
        work = work == null ? parsed : work.toBuilder().mergeFrom(parsed).build();
    }

    private void mergePlacement(ProtoReader reader, Function<Slice, Placement> placementDecoder) {
        Placement parsed = placementDecoder.apply(reader.readBytes(new Slice()));
        placement = placement == null
                ? parsed
                : placement.toBuilder().mergeFrom(parsed).build();
    }
}
