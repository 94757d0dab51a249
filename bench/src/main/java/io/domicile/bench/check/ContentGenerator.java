package io.domicile.bench.check;

import io.domicile.bench.workload.Cohort;
import io.domicile.bench.workload.Distribution;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Derives all contents of a run from its seed, so that a check needs no stored copy.
 *
 * <p>A customer's <i>marker</i> is 4 characters that name the run, the customer's index in 6 base-32 digits, and 2 check
 * digits. It is part of the customer's id, idempotency keys, ledger keys and values. A value is the marker, a 4-byte
 * write id, and pseudorandom bytes that depend on the customer, the record and the write id.
 */
public final class ContentGenerator {
    public static final int MARKER_BYTES = 12;

    /** The result of {@link #parseWriteId} and {@link #parseMarker} for bytes that this run did not generate. */
    public static final int INVALID = -1;

    private static final int RUN_ID_BYTES = 4;

    /** Two check digits, so that a damaged or partly overwritten marker rarely names another customer. */
    private static final int CHECK_MODULUS = 1 << 10;

    private static final String RUN_ID_ALPHABET = "0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz";
    private static final int INDEX_RADIX = 32;
    private static final byte[] INDEX_DIGITS = "0123456789abcdefghijklmnopqrstuv".getBytes(StandardCharsets.US_ASCII);
    private static final long GOLDEN_GAMMA = 0x9E37_79B9_7F4A_7C15L;
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

    private final long seed;
    private final byte[] runId = new byte[RUN_ID_BYTES];
    private final Map<Cohort, RecordKeys[]> recordKeys = new ConcurrentHashMap<>();

    public ContentGenerator(long seed) {
        this.seed = mixBits(seed);
        for (int index = 0; index < RUN_ID_BYTES; index++) {
            long bits = getWord(this.seed, index);
            runId[index] = (byte) RUN_ID_ALPHABET.charAt(Math.floorMod(bits, RUN_ID_ALPHABET.length()));
        }
    }

    /** Returns 64 pseudorandom bits that depend only on the seed and the arguments. */
    public long deriveBits(int customerIndex, int slot, int writeId) {
        return getWord(getWord(seed, customerIndex), ((long) slot << 32) + writeId);
    }

    public String createMarker(int customerIndex) {
        byte[] marker = new byte[MARKER_BYTES];
        writeMarker(marker, customerIndex);
        return new String(marker, StandardCharsets.US_ASCII);
    }

    /** Returns the index of the customer whose marker starts at {@code offset}, or {@link #INVALID}. */
    public int parseMarker(byte[] bytes, int offset) {
        if (bytes[offset] != runId[0] || !Arrays.equals(bytes, offset, offset + RUN_ID_BYTES, runId, 0, RUN_ID_BYTES)) {
            return INVALID;
        }
        long number = 0;
        for (int position = RUN_ID_BYTES; position < MARKER_BYTES; position++) {
            int character = bytes[offset + position];
            int digit = Character.digit(character, INDEX_RADIX);
            if (digit < 0 || Character.forDigit(digit, INDEX_RADIX) != character) {
                return INVALID;
            }
            number = number * INDEX_RADIX + digit;
        }
        int customerIndex = (int) (number / CHECK_MODULUS);
        return number == appendCheckDigits(customerIndex) ? customerIndex : INVALID;
    }

    public byte[] createValue(int customerIndex, int slot, int writeId, Distribution sizes) {
        long bits = deriveBits(customerIndex, slot, writeId);
        byte[] value = new byte[sizes.sampleValue(bits)];
        writeMarker(value, customerIndex);
        INTS.set(value, MARKER_BYTES, writeId);
        int offset = Cohort.MIN_VALUE_BYTES;
        for (; offset + Long.BYTES <= value.length; offset += Long.BYTES) {
            LONGS.set(value, offset, getWord(bits, offset));
        }
        for (; offset < value.length; offset++) {
            value[offset] = (byte) getWord(bits, offset);
        }
        return value;
    }

    /** Returns the write id for which {@link #createValue} gives exactly {@code value}, or {@link #INVALID}. */
    int parseWriteId(int customerIndex, long markerDigits, int slot, ByteBuffer value, Distribution sizes) {
        ByteBuffer bytes = value.order(ByteOrder.LITTLE_ENDIAN);
        int start = bytes.position();
        int length = bytes.remaining();
        if (length < Cohort.MIN_VALUE_BYTES || !hasMarker(bytes, start, markerDigits)) {
            return INVALID;
        }
        int writeId = bytes.getInt(start + MARKER_BYTES);
        long bits = deriveBits(customerIndex, slot, writeId);
        long difference = length ^ sizes.sampleValue(bits);
        int offset = Cohort.MIN_VALUE_BYTES;
        for (; offset <= length - Long.BYTES; offset += Long.BYTES) {
            difference |= bytes.getLong(start + offset) ^ getWord(bits, offset);
        }
        for (; offset < length; offset++) {
            difference |= bytes.get(start + offset) ^ (byte) getWord(bits, offset);
        }
        return difference == 0 && writeId >= 0 ? writeId : INVALID;
    }

    /** Returns whether the little-endian {@code bytes} have the marker with {@code markerDigits} at {@code offset}. */
    boolean hasMarker(ByteBuffer bytes, int offset, long markerDigits) {
        return bytes.getInt(offset) == (int) INTS.get(runId, 0) && bytes.getLong(offset + RUN_ID_BYTES) == markerDigits;
    }

    /** Returns the keys of each kind of record, which all customers of {@code cohort} share. */
    RecordKeys[] getRecordKeys(Cohort cohort) {
        return recordKeys.computeIfAbsent(
                cohort, _ -> cohort.records().stream().map(RecordKeys::new).toArray(RecordKeys[]::new));
    }

    private void writeMarker(byte[] target, int customerIndex) {
        System.arraycopy(runId, 0, target, 0, RUN_ID_BYTES);
        LONGS.set(target, RUN_ID_BYTES, encodeDigits(customerIndex));
    }

    /** Returns the 8 digits of a marker, with the first one in the lowest byte. */
    static long encodeDigits(int customerIndex) {
        long remainder = appendCheckDigits(customerIndex);
        long digits = 0;
        for (int count = 0; count < Long.BYTES; count++) {
            digits = (digits << Byte.SIZE) | INDEX_DIGITS[(int) remainder & (INDEX_RADIX - 1)];
            remainder >>>= Integer.numberOfTrailingZeros(INDEX_RADIX);
        }
        return digits;
    }

    private static long appendCheckDigits(int customerIndex) {
        return (long) customerIndex * CHECK_MODULUS
                + Math.floorMod(mixBits(customerIndex + GOLDEN_GAMMA), CHECK_MODULUS);
    }

    /** Returns element {@code index} of a SplitMix64 sequence. The JDK's generators offer no random access. */
    private static long getWord(long sequenceSeed, long index) {
        return mixBits(sequenceSeed + index * GOLDEN_GAMMA);
    }

    private static long mixBits(long input) {
        long bits = (input ^ (input >>> 30)) * 0xBF58_476D_1CE4_E5B9L;
        bits = (bits ^ (bits >>> 27)) * 0x94D0_49BB_1331_11EBL;
        return bits ^ (bits >>> 31);
    }
}
