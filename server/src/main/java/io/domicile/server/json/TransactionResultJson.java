package io.domicile.server.json;

import io.domicile.client.Contents;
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
            results.add(
                    hasValue
                            ? new ResultJson(
                                    each.version(),
                                    decodePrintableText(each.value()),
                                    Base64.getEncoder()
                                            .encodeToString(each.value().toByteArray()))
                            : new ResultJson(each.version(), null, null));
        }
        return new TransactionResultJson(result.version(), results, result.jurisdiction());
    }

    private static @Nullable String decodePrintableText(Contents value) {
        if (!value.toByteString().isValidUtf8()) {
            return null;
        }
        String text = value.decodeUtf8();
        return text.chars().allMatch(each -> each >= ' ' || each == '\t' || each == '\n' || each == '\r') ? text : null;
    }
}
