package io.domicile.server.json;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.domicile.client.Condition;
import io.domicile.client.Contents;
import io.domicile.client.DomicileException;
import io.domicile.client.Operation;
import io.domicile.client.OperationResult;
import io.domicile.client.TransactionResult;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TransactionJsonTest {
    private static final String PAYMENT = """
            {"operations": [
              {"op": "add", "key": "balance", "amount": -500, "min": 0},
              {"op": "put", "key": "ledger/1", "value": "SECRET", "if_absent": true},
              {"op": "put", "key": "blob", "value_base64": "AP8="},
              {"op": "check", "key": "card", "if_version": 7},
              {"op": "delete", "key": "old", "if_present": true},
              {"op": "get", "key": "blob"}]}
            """;

    @Test
    void convertsEveryOperation() {
        assertThat(parseTransaction(PAYMENT).convertToOperations())
                .usingRecursiveComparison()
                .withEqualsForType(Object::equals, io.domicile.protocol.wire.Operation.class)
                .isEqualTo(List.of(
                        Operation.add("balance", -500, 0),
                        Operation.put("ledger/1", Contents.ofUtf8("SECRET")).withCondition(Condition.IF_ABSENT),
                        Operation.put("blob", Contents.copyOf(new byte[] {0, -1})),
                        Operation.check("card", Condition.ifVersion(7)),
                        Operation.delete("old").withCondition(Condition.IF_PRESENT),
                        Operation.get("blob")));
    }

    @Test
    void encodesValuesOnlyForGetAndAdd() {
        OperationResult written = new OperationResult(8, Contents.EMPTY);
        List<OperationResult> results = List.of(
                new OperationResult(8, Contents.ofUtf8("12")),
                written,
                written,
                new OperationResult(7, Contents.EMPTY),
                new OperationResult(0, Contents.EMPTY),
                new OperationResult(8, Contents.copyOf(new byte[] {0, -1})));

        byte[] json = StrictJson.encode(
                TransactionResultJson.of(parseTransaction(PAYMENT), new TransactionResult(8, results, "eu", null)));

        assertThat(new String(json, UTF_8)).isEqualToIgnoringWhitespace("""
                {"version": 8, "results": [
                  {"version": 8, "value": "12", "value_base64": "MTI="}, {"version": 8}, {"version": 8},
                  {"version": 7}, {"version": 0}, {"version": 8, "value_base64": "AP8="}], "jurisdiction": "eu"}
                """);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {"op":"add","key":"k","amount":1.5}                    | 'operations[0].amount' must be a signed 64-bit
            {"op":"add","key":"k","amount":1e2}                    | 'operations[0].amount' must be a signed 64-bit
            {"op":"add","key":"k","amount":"1"}                    | 'operations[0].amount' must be a signed 64-bit
            {"op":"add","key":"k","amount":9223372036854775808}    | 'operations[0].amount' must be a signed 64-bit
            {"op":"add","key":"k","amount":1,"min":""}             | 'operations[0].min' must be a signed 64-bit
            {"op":"add","key":"k","amount":1,"min":" "}            | 'operations[0].min' must be a signed 64-bit
            {"op":"put","key":"k","value":"v","if_version":"\\t"}  | 'operations[0].if_version' must be a signed 64-bit
            {"op":"put","key":"k","value":"v","if_absent":" "}     | 'operations[0].if_absent' must be true or false
            {"op":"put","key":"k","value":"v","if_present":"  "}   | 'operations[0].if_present' must be true or false
            {"op":"add","key":"k","amount":1,"min":"null"}         | 'operations[0].min' must be a signed 64-bit
            {"op":"add","key":"k"}                                 | operation 0: add needs amount
            {"op":"add","key":"k","amount":1,"minimum":0}          | unknown field 'operations[0].minimum'
            {"op":"add","key":"k","amount":1,"amount":2}           | duplicate field 'amount'
            {"op":"put","key":"k","value":5}                       | 'operations[0].value' must be a string
            {"op":"put","key":"k","value":["SECRET"]}              | 'operations[0].value' must be a string
            {"op":"put","key":"k","value":"v","if_absent":1}       | 'operations[0].if_absent' must be true or false
            {"op":"put","key":"k","value":"v","if_absent":"true"}  | 'operations[0].if_absent' must be true or false
            {"op":"put","key":"k","value":"v","if_version":-1}     | if_version must not be negative
            {"op":"put","key":"k","value":"v","if_present":false}  | if_absent and if_present must be true
            {"op":"put","key":"k","value":"v","if_absent":false}   | if_absent and if_present must be true
            {"op":"put","key":"k","value":"v","if_version":null}   | 'operations[0].if_version' is null
            {"op":"put","key":"k","value":"v","if_absent":null}    | 'operations[0].if_absent' is null
            {"op":"add","key":"k","amount":-1,"min":null}          | 'operations[0].min' is null
            {"op":"add","min":null,"key":"k","amount":-1}          | 'operations[0].min' is null
            {"op":"put","key":"k","value":"v","min":0}             | amount and min apply only to add
            {"op":"put","key":"k"}                                 | exactly one of value and value_base64
            {"op":"put","key":"k","value":"","value_base64":""}    | exactly one of value and value_base64
            {"op":"put","key":"k","value_base64":"SECRET!"}        | not valid base64
            {"op":"put","key":"\\ud800","value":"v"}               | unpaired surrogate
            {"op":"get","key":"k","value":"SECRET"}                | apply only to put
            {"op":"SECRET","key":"k"}                              | op must be get, check, put, delete or add
            {"op":"get"}                                           | 'operations[0].key' is missing
            null                                                   | is missing or null
            "SECRET"                                               | 'operations[0]' must be an object
            {"op":"put","key":"k","value":SECRET}                  | malformed JSON at line 1
            """)
    void namesTheFieldAndQuotesNoValue(String operation, String expectedMessage) {
        assertThatThrownBy(() ->
                        parseTransaction("{\"operations\":[" + operation + "]}").convertToOperations())
                .hasMessageContaining(expectedMessage)
                .hasMessageNotContaining("SECRET")
                .hasNoCause();
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {"''", "null", "[]", "7", "{\"operations\":[]} {}"})
    void rejectsAnythingButOneObject(String json) {
        assertThatThrownBy(() -> parseTransaction(json)).hasMessageContaining("exactly one JSON object");
    }

    @Test
    void rejectsAnOverlongUtf8Sequence() {
        byte[] json =
                PAYMENT.replace("ledger/", "ledger" + (char) 0xC0 + (char) 0xAF).getBytes(ISO_8859_1);

        assertThatThrownBy(() -> StrictJson.parse(json, TransactionJson.class)).hasMessageContaining("not valid UTF-8");
    }

    @Test
    void stopsParsingAtTheTokenLimit() {
        String json = "{\"operations\":[" + "{\"op\":\"get\",\"key\":\"k\"},".repeat(40_000);

        assertThatThrownBy(() -> parseTransaction(json))
                .isInstanceOfSatisfying(
                        InvalidJsonException.class,
                        error -> assertThat(error.isTooLarge()).isTrue());
    }

    @Property(seed = "1")
    void reportsAnyCorruptedByteAsInvalidInput(@ForAll @IntRange(max = 300) int index, @ForAll byte replacement) {
        byte[] json = PAYMENT.getBytes(UTF_8);
        json[index] = replacement;

        Throwable error = catchThrowable(
                () -> StrictJson.parse(json, TransactionJson.class).convertToOperations());

        if (error != null) {
            assertThat(error)
                    .isInstanceOfAny(InvalidJsonException.class, DomicileException.class)
                    .hasMessageNotContaining("SECRET");
        }
    }

    private static TransactionJson parseTransaction(String json) {
        return StrictJson.parse(json.getBytes(UTF_8), TransactionJson.class);
    }
}
