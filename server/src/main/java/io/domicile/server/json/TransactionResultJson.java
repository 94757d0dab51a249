package io.domicile.server.json;

import io.domicile.client.OperationResult;
import io.domicile.client.TransactionResult;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The JSON form of a transaction's result. */
public record TransactionResultJson(long version, List<ResultJson> results, String jurisdiction) {
    /**
     * The state of a record after one operation. Only an add, or a get of an existing record, has a value.
     *
     * @param version 0 if the record does not exist
     * @param value the same bytes as {@code valueBase64}, if they are printable UTF-8 text
     */
    public record ResultJson(
            long version, @Nullable String value, @Nullable String valueBase64) {
        /** Omits the contents. */
        @Override
        public String toString() {
            return "ResultJson[version=" + version + "]";
        }
    }

    /** Converts the result of {@code transaction}. */
    public static TransactionResultJson of(TransactionJson transaction, TransactionResult result) {
        List<ResultJson> results = new ArrayList<>();
        for (OperationResult each : result.results()) {
            String op = transaction.operations().get(results.size()).op();
            boolean hasValue = each.exists() && (op.equals("get") || op.equals("add"));
            results.add(hasValue ? convertValue(each) : new ResultJson(each.version(), null, null));
        }
        return new TransactionResultJson(result.version(), results, result.jurisdiction());
    }

    private static ResultJson convertValue(OperationResult result) {
        byte[] bytes = result.value().toByteArray();
        boolean isText =
                !hasControlCharacter(bytes) && result.value().toByteString().isValidUtf8();
        return new ResultJson(
                result.version(),
                isText ? result.value().decodeUtf8() : null,
                Base64.getEncoder().encodeToString(bytes));
    }

    /** In UTF-8, no other character has a byte of the ASCII range. A stream would take a fifth of a batched read's time in the gateway. */
    private static boolean hasControlCharacter(byte[] bytes) {
        for (byte each : bytes) {
            if (each >= 0 && each < ' ' && each != '\t' && each != '\n' && each != '\r') {
                return true;
            }
        }
        return false;
    }
}
