package io.domicile.server.pki;

import static io.domicile.server.pki.CertificateAuthority.DEFAULT_VALIDITY;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.domicile.protocol.Role;
import io.domicile.protocol.wire.ErasureStatement;
import io.domicile.protocol.wire.Receipt;
import io.domicile.protocol.wire.ReceiptHolder;
import io.domicile.protocol.wire.Signed;
import io.domicile.server.json.StrictJson;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReceiptsTest {
    private static final String MOVE_ID = "0".repeat(32) + "-1";
    private static final CertificateAuthority AUTHORITY = CertificateAuthority.create("test", "eu");
    private static final Credential ADMIN =
            AUTHORITY.issueUserCredential("eu-1", Role.ADMIN, "eu-1-0", DEFAULT_VALIDITY);
    private static final List<Credential> NODES = IntStream.rangeClosed(1, 3)
            .mapToObj(index -> AUTHORITY.issueNodeCredential(
                    "eu-" + index, "eu-" + index + "-0", List.of("localhost"), DEFAULT_VALIDITY))
            .toList();

    @Test
    void acceptsACompleteReceiptAfterARoundTripThroughJson() {
        ReceiptJson json = Receipts.parseJson(StrictJson.encode(Receipts.convertToJson(signReceipt(createReceipt()))));

        Receipts.verifyReceipt(json, AUTHORITY.getCertificate());
        assertThat(json.signedBy()).isEqualTo("eu-1-0");
        assertThat(json.holders()).extracting(ReceiptJson.HolderJson::node).contains("eu-1-0", "eu-2-0", "eu-3-0");
    }

    @Test
    void needsBothAuthoritiesForAReceiptFromTheTimeOfAReplacement() {
        CertificateAuthority successor = CertificateAuthority.create("test", "eu");
        Credential signer = successor.issueNodeCredential("eu-1", "eu-1-0", List.of("localhost"), DEFAULT_VALIDITY);
        Signed receipt = signer.sign(createReceipt().build().toByteString());

        Receipts.verifyReceipt(
                Receipts.convertToJson(receipt), List.of(AUTHORITY.getCertificate(), successor.getCertificate()));
        assertRejected(receipt, "was not issued by");
    }

    @Test
    void acceptsARetiredDiskInPlaceOfAStatement() {
        Receipt.Builder receipt = createReceipt();
        receipt.getHoldersBuilder(2).clearStatement().setRetired(true);

        assertThatCode(() -> verifySigned(signReceipt(receipt))).doesNotThrowAnyException();
    }

    @Test
    void verifiesBackupAgentsAndCountsThemForNoRegion() {
        Credential agent = AUTHORITY.issueBackupCredential("eu-3", "agent", "localhost", DEFAULT_VALIDITY);
        ReceiptHolder.Builder holder = ReceiptHolder.newBuilder()
                .setNode("agent")
                .setDiskId(1)
                .setBackup(true)
                .setStatement(
                        agent.sign(createStatement(0).setNode("agent").build().toByteString()));
        verifySigned(signReceipt(createReceipt().addHolders(holder)));

        assertRejected(signReceipt(createReceipt().setHolders(2, holder)), "a holder is missing");
        assertRejected(
                signReceipt(createReceipt()
                        .setHolders(2, holder.clone().clearStatement().setRetired(true))),
                "a holder is missing");
        assertRejected(
                signReceipt(createReceipt().setHolders(2, holder.clone().clearBackup())), "is not signed by a node");
        assertRejected(
                signReceipt(createReceipt()
                        .addHolders(createReceipt().getHoldersBuilder(0).setBackup(true))),
                "is not signed by a backup");
        assertRejected(agent.sign(createReceipt().build().toByteString()), "is not signed by a node");
    }

    @Test
    void rejectsAReceiptThatOneKeyCanProduce() {
        Receipt.Builder receipt = createReceipt();
        receipt.getHoldersBuilder(1).clearStatement().setRetired(true);
        receipt.getHoldersBuilder(2).clearStatement().setRetired(true);
        assertRejected(signReceipt(receipt), "statements from 1 of 3 regions");

        receipt.getHoldersBuilder(0).clearStatement().setRetired(true);
        assertRejected(signReceipt(receipt), "statements from 0 of 3 regions");
    }

    @Test
    void usesOnlyTheAuthoritiesOfTheSource() {
        CertificateAuthority foreign = CertificateAuthority.create("test", "us");
        List<X509Certificate> authorities = List.of(foreign.getCertificate(), AUTHORITY.getCertificate());
        Signed forged = foreign.issueNodeCredential("eu-1", "eu-1-0", List.of("localhost"), DEFAULT_VALIDITY)
                .sign(createReceipt().build().toByteString());

        Receipts.verifyReceipt(Receipts.convertToJson(signReceipt(createReceipt())), authorities);
        assertThatThrownBy(() -> Receipts.verifyReceipt(Receipts.convertToJson(forged), authorities))
                .hasMessageContaining("was not issued by");
    }

    @ParameterizedTest
    @CsvSource({"\"us\",\"br\"", "eu-3-0,eu-3-1", "0000000000000001,0000000000000002", "false,true", "test,prod"})
    void rejectsAnAlteredReadableField(String original, String replacement) {
        String json = new String(StrictJson.encode(Receipts.convertToJson(signReceipt(createReceipt()))), UTF_8);
        byte[] altered = json.replaceFirst(original, replacement).getBytes(UTF_8);

        assertThatThrownBy(() -> Receipts.verifyReceipt(Receipts.parseJson(altered), AUTHORITY.getCertificate()))
                .hasMessageContaining("readable fields differ");
    }

    @Test
    void rejectsAnAlteredBody() {
        ByteString body =
                createReceipt().setDestinationJurisdiction("br").build().toByteString();

        assertRejected(signReceipt(createReceipt()).toBuilder().setBody(body).build(), "does not match its signature");
    }

    @Test
    void rejectsAnotherAuthorityOfTheSameName() {
        ReceiptJson json = Receipts.convertToJson(signReceipt(createReceipt()));

        assertThatThrownBy(() -> Receipts.verifyReceipt(
                        json, CertificateAuthority.create("test", "eu").getCertificate()))
                .hasMessageContaining("was not issued by");
    }

    @Test
    void rejectsAReceiptForAnotherSource() {
        assertRejected(signReceipt(createReceipt().setSourceJurisdiction("br")), "authority is not that of");
    }

    @Test
    void acceptsMoreHoldersThanRegionsAfterReplicasHaveMoved() {
        Receipt.Builder receipt = createReceipt();
        receipt.addHolders(receipt.getHolders(0));
        receipt.addHolders(
                ReceiptHolder.newBuilder().setNode("eu-2-1").setDiskId(7).setRetired(true));

        assertThatCode(() -> verifySigned(signReceipt(receipt))).doesNotThrowAnyException();
    }

    @Test
    void rejectsAMissingOrRepeatedHolder() {
        assertRejected(signReceipt(createReceipt().removeHolders(2)), "a holder is missing");

        Receipt.Builder repeated = createReceipt();
        assertRejected(signReceipt(repeated.setHolders(2, repeated.getHolders(1))), "a holder is missing");

        Receipt.Builder unconfirmed = createReceipt();
        unconfirmed.getHoldersBuilder(2).clearStatement();
        assertRejected(signReceipt(unconfirmed), "must either have a statement or be retired");
    }

    @Test
    void rejectsAStatementAboutSomethingElse() {
        assertStatementRejected(createStatement(0).setMoveId("0".repeat(32) + "-2"), NODES.get(0), "another move");
        assertStatementRejected(createStatement(0).setDiskId(2), NODES.get(0), "another disk");
        assertStatementRejected(createStatement(0).setClusterId("prod"), NODES.get(0), "another cluster");
        assertStatementRejected(createStatement(1), NODES.get(1), "is for another node");
        assertStatementRejected(createStatement(0).setErasedAtMillis(1), NODES.get(0), "outside the validity");
    }

    @Test
    void rejectsSignersOtherThanTheNode() {
        assertStatementRejected(createStatement(0), NODES.get(1), "signed by another node");
        assertStatementRejected(createStatement(0), ADMIN, "not signed by a node");
        assertRejected(ADMIN.sign(createReceipt().build().toByteString()), "not signed by a node");
    }

    @Test
    void rejectsMalformedJson() {
        assertThatThrownBy(() -> Receipts.parseJson("{}".getBytes(UTF_8)))
                .isInstanceOf(InvalidReceiptException.class)
                .hasMessageContaining("is missing");
    }

    private static void assertStatementRejected(
            ErasureStatement.Builder statement, Credential signer, String expectedMessage) {
        Receipt.Builder receipt = createReceipt();
        receipt.getHoldersBuilder(0).setStatement(signer.sign(statement.build().toByteString()));
        assertRejected(signReceipt(receipt), expectedMessage);
    }

    private static void assertRejected(Signed receipt, String expectedMessage) {
        assertThatThrownBy(() -> verifySigned(receipt))
                .isInstanceOf(InvalidReceiptException.class)
                .hasMessageContaining(expectedMessage);
    }

    private static void verifySigned(Signed receipt) {
        Receipts.verifyReceipt(Receipts.convertToJson(receipt), AUTHORITY.getCertificate());
    }

    private static Signed signReceipt(Receipt.Builder receipt) {
        return NODES.getFirst().sign(receipt.build().toByteString());
    }

    private static Receipt.Builder createReceipt() {
        Receipt.Builder receipt = Receipt.newBuilder()
                .setFormatVersion(1)
                .setClusterId("test")
                .setMoveId(MOVE_ID)
                .setSourceJurisdiction("eu")
                .setDestinationJurisdiction("us");
        for (int index = 0; index < NODES.size(); index++) {
            ErasureStatement statement = createStatement(index).build();
            receipt.addHolders(ReceiptHolder.newBuilder()
                    .setNode(statement.getNode())
                    .setDiskId(1)
                    .setStatement(NODES.get(index).sign(statement.toByteString())));
        }
        return receipt;
    }

    private static ErasureStatement.Builder createStatement(int nodeIndex) {
        return ErasureStatement.newBuilder()
                .setFormatVersion(1)
                .setClusterId("test")
                .setNode("eu-" + (nodeIndex + 1) + "-0")
                .setDiskId(1)
                .setMoveId(MOVE_ID)
                .setErasedAtMillis(System.currentTimeMillis());
    }
}
