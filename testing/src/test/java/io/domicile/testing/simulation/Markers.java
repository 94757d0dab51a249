package io.domicile.testing.simulation;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/**
 * Byte sequences that tie data to a customer. A marker is a fixed prefix, the customer's index and a kind. Sets of
 * customers are bit masks of their indexes.
 */
final class Markers {
    private static final String PREFIX = "~mk~";

    /** The index is repeated, so that a checksum that splits a marker does not name another customer. */
    private static final int INDEX_LENGTH = 4;

    private static final char ID = 'i';
    private static final char CONTENTS = 'c';
    private static final char WRITE = 'w';
    private static final int KIND_OFFSET = PREFIX.length() + INDEX_LENGTH;

    /** A write number has this many digits of base 36. It is repeated too, or a byte that splits it could name another write. */
    private static final int WRITE_NUMBER_DIGITS = 3;

    private static final int WRITE_NUMBER_LIMIT = Math.powExact(Character.MAX_RADIX, WRITE_NUMBER_DIGITS);
    private static final List<String> STEMS = IntStream.rangeClosed('A', 'Z')
            .mapToObj(letter -> PREFIX + Character.toString(letter).repeat(INDEX_LENGTH))
            .toList();

    private Markers() {}

    /** Returns whether a marker can name the customer. Scripts with many neighbors write none for the later ones. */
    static boolean hasMarkers(int customerIndex) {
        return customerIndex < STEMS.size();
    }

    static String createIdMarker(int customerIndex) {
        return getStem(customerIndex) + ID;
    }

    static String createContentsMarker(int customerIndex) {
        return getStem(customerIndex) + CONTENTS;
    }

    /** Returns a contents marker that also identifies one write. */
    static String createWriteMarker(int customerIndex, int writeNumber) {
        Objects.checkIndex(writeNumber, WRITE_NUMBER_LIMIT);
        String digits = Integer.toString(WRITE_NUMBER_LIMIT + writeNumber, Character.MAX_RADIX)
                .substring(1);
        return getStem(customerIndex) + WRITE + digits.repeat(2);
    }

    /** Returns the bytes with which every marker of the customer starts. */
    static byte[] getSearchPattern(int customerIndex) {
        return getStem(customerIndex).getBytes(StandardCharsets.ISO_8859_1);
    }

    /** Returns the customers that have a marker in {@code text}, which is bytes decoded as ISO 8859-1. */
    static int findCustomers(String text, boolean includeIds) {
        int customerMask = 0;
        for (int offset = findMarker(text, 0); offset >= 0; offset = findMarker(text, offset + KIND_OFFSET)) {
            int customerIndex = text.charAt(offset + PREFIX.length()) - 'A';
            if (customerIndex >= 0
                    && customerIndex < STEMS.size()
                    && text.startsWith(getStem(customerIndex), offset)
                    && (includeIds || text.charAt(offset + KIND_OFFSET) != ID)) {
                customerMask |= 1 << customerIndex;
            }
        }
        return customerMask;
    }

    /** Visits the write numbers in {@code text}. It skips a marker that the end of a record fragment cuts. */
    static void visitWriteNumbers(String text, IntConsumer visitor) {
        for (int offset = findMarker(text, 0); offset >= 0; offset = findMarker(text, offset + KIND_OFFSET)) {
            int start = offset + KIND_OFFSET + 1;
            int end = start + WRITE_NUMBER_DIGITS;
            if (text.charAt(start - 1) == WRITE
                    && text.regionMatches(start, text, end, WRITE_NUMBER_DIGITS)
                    && text.substring(start, end)
                            .chars()
                            .allMatch(digit -> Character.digit(digit, Character.MAX_RADIX) >= 0)) {
                visitor.accept(Integer.parseInt(text, start, end, Character.MAX_RADIX));
            }
        }
    }

    private static int findMarker(String text, int fromOffset) {
        int offset = text.indexOf(PREFIX, fromOffset);
        return offset + KIND_OFFSET < text.length() ? offset : -1;
    }

    private static String getStem(int customerIndex) {
        return STEMS.get(customerIndex);
    }
}
