package io.domicile.core.customer;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.domicile.protocol.codec.Slice;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SystemRecordKindTest {
    @Test
    void hasDistinctCodesInKeyOrder() {
        assertThat(Stream.of(SystemRecordKind.values())
                        .map(SystemRecordKind::getCode)
                        .toList())
                .isSorted()
                .doesNotHaveDuplicates();
    }

    @Test
    void keepsInRestoreOnlyKindsInSalvagedRange() {
        assertThat(SystemRecordKind.values())
                .filteredOn(kind -> kind.getRestore() == SystemRecordKind.Restore.KEPT
                        || kind.getRestore() == SystemRecordKind.Restore.UNEXPIRED)
                .isNotEmpty()
                .allMatch(kind -> kind.getCode() >= SystemKeys.FIRST_RESULT.byteAt(1));
    }

    @Test
    void classifiesUnknownCodesAsReserved() {
        assertThat(SystemRecordKind.findKind(Slice.copyOf(SystemKeys.FIRST))).isEqualTo(SystemRecordKind.RESERVED);
        assertThat(SystemRecordKind.findKind(Slice.copyOf(SystemKeys.END))).isEqualTo(SystemRecordKind.RESERVED);
        assertThat(SystemRecordKind.findKind(Slice.copyOf(ByteString.copyFromUtf8("ai"))))
                .isNull();
    }

    @Test
    void skipsToNextMatchingKind() {
        ByteString userKey = ByteString.copyFromUtf8("balance");
        ByteString resultKey = SystemKeys.FIRST_RESULT.concat(userKey);
        assertThat(SystemKeys.findBackedUpKey(userKey)).isEqualTo(userKey);
        assertThat(SystemKeys.findBackedUpKey(resultKey)).isEqualTo(resultKey);
        assertThat(SystemKeys.findBackedUpKey(SystemKeys.FIRST)).isEqualTo(SystemKeys.FIRST_RESULT);
        assertThat(SystemKeys.findBackedUpKey(SystemKeys.RESUME_POINT.concat(userKey)))
                .isEqualTo(SystemRecordKind.IMPORT_RECEIPT.getPrefix());
        assertThat(SystemKeys.findBackedUpKey(SystemKeys.END)).isNull();
    }
}
