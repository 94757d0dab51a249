package io.domicile.server.http;

import io.domicile.protocol.Requests;
import io.domicile.server.json.InvalidJsonException;
import io.domicile.server.json.StrictJson;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the customers in the incomplete JSON body of a batch or of a transaction across customers, and blanks the elements of its
 * array on request. It keeps only offsets, whereas a streaming parser would copy a partial value. It validates nothing.
 */
final class CustomerScanner {
    /** The result of {@link #getUnnamedOffset} if each scanned byte belongs to a named customer, or to none. */
    static final int NO_OFFSET = -1;

    /** The depth inside a call of a batch or a part of a transaction, and inside a part of a call. */
    private static final int ELEMENT_DEPTH = 3;

    private static final int NESTED_PART_DEPTH = 5;

    /** Enough for a customer id of which every byte is escaped. */
    private static final int MAX_DECODED_BYTES = 2 << 10;

    /** {@code isPart} is false for the customer of a whole call. */
    record NamedCustomer(String customerId, int elementIndex, boolean isPart) {
        /** Omits the id. */
        @Override
        public String toString() {
            return "NamedCustomer";
        }
    }

    /** Of each element's opening brace, and of its closing brace once that is scanned. */
    private final int[] startOffsets = new int[BatchEndpoint.MAX_CALLS];

    private final int[] endOffsets = new int[BatchEndpoint.MAX_CALLS];
    private final BitSet blankIndexes = new BitSet();
    private int elementCount;
    private int nameCount;
    private int offset;
    private int depth;
    private int unnamedOffset;
    private int stringStartOffset;
    private int stringEndOffset;
    private boolean isInString;
    private boolean isEscaped;
    private boolean isInParts;
    private boolean expectsCustomer;

    /** An element has ended without a customer, or the body exceeds a limit. No later name accounts for its bytes. */
    private boolean hasAnonymousBytes;

    /** Scans {@code body} from the end of the previous call to {@code length}, and returns the customers in that range. */
    List<NamedCustomer> scanBytes(byte[] body, int length) {
        List<NamedCustomer> customers = new ArrayList<>();
        for (; offset < length && elementCount <= startOffsets.length; offset++) {
            if (!isInString) {
                scanStructure(body);
            } else if (isEscaped || body[offset] != '"') {
                isEscaped = !isEscaped && body[offset] == '\\';
            } else {
                isInString = false;
                stringEndOffset = offset + 1;
                if (expectsCustomer) {
                    addCustomer(decodeString(body), customers);
                }
            }
        }
        blankIndexes.stream().forEach(index -> blankElement(body, index));
        return customers;
    }

    /** Returns the offset of the first byte that may belong to a customer whose id is not scanned yet. */
    int getUnnamedOffset() {
        return unnamedOffset;
    }

    /** Turns an element into an empty object. Later scans blank the bytes that it still lacks. */
    void blankElement(byte[] body, int index) {
        blankIndexes.set(index);
        Arrays.fill(body, startOffsets[index] + 1, endOffsets[index] == 0 ? offset : endOffsets[index], (byte) ' ');
    }

    private void scanStructure(byte[] body) {
        switch (body[offset]) {
            case '"' -> {
                isInString = true;
                stringStartOffset = offset;
            }
            case ':' -> {
                String fieldName = isInOwner() ? decodeString(body) : null;
                isInParts = depth == ELEMENT_DEPTH ? "parts".equals(fieldName) : isInParts;
                expectsCustomer = "customer".equals(fieldName);
            }
            case '{', '[' -> openContainer();
            case '}', ']' -> closeContainer();
            case ',' -> expectsCustomer = false;
            default -> {}
        }
    }

    /** Returns whether the innermost container is an object that has a field {@code customer}. */
    private boolean isInOwner() {
        return depth == ELEMENT_DEPTH || (depth == NESTED_PART_DEPTH && isInParts);
    }

    private void openContainer() {
        expectsCustomer = false;
        depth++;
        if (isInOwner() && unnamedOffset == NO_OFFSET) {
            unnamedOffset = offset;
        }
        if (depth == ELEMENT_DEPTH) {
            isInParts = false;
            if (elementCount < startOffsets.length) {
                startOffsets[elementCount] = offset;
            }
            elementCount++;
        }
    }

    private void closeContainer() {
        expectsCustomer = false;
        hasAnonymousBytes |= isInOwner() && unnamedOffset != NO_OFFSET;
        if (depth == ELEMENT_DEPTH) {
            endOffsets[elementCount - 1] = offset;
        }
        depth--;
    }

    private void addCustomer(@Nullable String customerId, List<NamedCustomer> customers) {
        expectsCustomer = false;
        if (customerId == null || ++nameCount > BatchEndpoint.MAX_CALLS) {
            return;
        }
        unnamedOffset = hasAnonymousBytes ? unnamedOffset : NO_OFFSET;
        if (Requests.validateCustomerId(customerId) == null && !blankIndexes.get(elementCount - 1)) {
            customers.add(new NamedCustomer(customerId, elementCount - 1, depth == NESTED_PART_DEPTH));
        }
    }

    /** Returns the last complete string, or null if it is too long, invalid or blanked. */
    private @Nullable String decodeString(byte[] body) {
        int byteCount = stringEndOffset - stringStartOffset;
        if (byteCount <= 0 || byteCount > MAX_DECODED_BYTES) {
            return null;
        }
        try {
            return StrictJson.parse(Arrays.copyOfRange(body, stringStartOffset, stringEndOffset), String.class);
        } catch (InvalidJsonException _) {
            return null;
        }
    }
}
