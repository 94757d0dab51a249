package io.domicile.testing.architecture;

import static com.tngtech.archunit.core.domain.JavaCall.Predicates.target;
import static com.tngtech.archunit.core.domain.properties.HasName.Predicates.name;
import static com.tngtech.archunit.core.domain.properties.HasName.Predicates.nameMatching;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import io.domicile.protocol.wire.BorderMessage;
import io.domicile.protocol.wire.MoveChunk;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Contents can cross a border only as a move chunk, through one class. */
class BorderRulesTest {
    private static final String BORDER = "io.domicile.core.move.Border";
    private static final JavaClasses CORE = new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .importPackages("io.domicile.core");

    @Test
    void onlyMoveChunkHasFieldsThatCanHoldContents() {
        // The messages in an inventory's lists hold only integers, or their fields would be listed too.
        assertThat(listVariableLengthFields(BorderMessage.getDescriptor(), ""))
                .containsExactly(
                        "chunk.data.mutations: BYTES",
                        // The type is that of the links in a reply. Locator sets only its nonce, its time and one flag.
                        "locate.partial_link.counterpart_digests: repeated FIXED64",
                        "locate_reply.links.links: repeated MESSAGE",
                        "locate_reply.links.links.counterpart_digests: repeated FIXED64",
                        "locate_reply.links.decider_digest: repeated FIXED64",
                        "disk_report_reply.disk_ids: repeated FIXED64",
                        // FeatureSet admits only a bounded list of valid jurisdiction names.
                        "incarnation_notice.features.supported.jurisdictions: repeated STRING",
                        "incarnation_notice.features.required.jurisdictions: repeated STRING",
                        "incarnation_notice.features.active.jurisdictions: repeated STRING",
                        // These are from the receiver's own map, which has crossed the border before.
                        "incarnation_notice.backup_names: repeated STRING",
                        "inventory_query.moved_digests: repeated FIXED64",
                        "inventory_reply.customers: repeated MESSAGE",
                        "inventory_reply.customers.moves: repeated MESSAGE",
                        "inventory_reply.customers.other_source_attempts: repeated UINT32",
                        "inventory_reply.erasures: repeated MESSAGE",
                        "inventory_reply.erasures.incarnations: repeated UINT32",
                        "inventory_reply.unknown_digests: repeated FIXED64",
                        "inventory_reply.digests_without_hint: repeated FIXED64");
    }

    @Test
    void onlyBorderSendsBorderFrames() {
        noClasses()
                .that()
                .doNotHaveFullyQualifiedName(BORDER)
                .should()
                .callMethodWhere(target(name("sendBorderFrame")))
                .check(CORE);
    }

    @Test
    void onlyBorderPutsChunkIntoMessage() {
        noClasses()
                .that()
                .doNotHaveFullyQualifiedName(BORDER)
                .should()
                .callMethod(BorderMessage.Builder.class, "setChunk", MoveChunk.class)
                .orShould()
                .callMethod(BorderMessage.Builder.class, "setChunk", MoveChunk.Builder.class)
                .orShould()
                .callMethodWhere(target(nameMatching("mergeChunk|getChunkBuilder")))
                .check(CORE);
    }

    private static Stream<String> listVariableLengthFields(Descriptor message, String prefix) {
        return message.getFields().stream().flatMap(field -> {
            String path = prefix + field.getName();
            boolean hasVariableLength = field.isRepeated()
                    || field.getJavaType() == FieldDescriptor.JavaType.BYTE_STRING
                    || field.getJavaType() == FieldDescriptor.JavaType.STRING;
            String typeName = (field.isRepeated() ? "repeated " : "") + field.getType();
            return Stream.concat(
                    hasVariableLength ? Stream.of(path + ": " + typeName) : Stream.empty(),
                    field.getJavaType() == FieldDescriptor.JavaType.MESSAGE
                            ? listVariableLengthFields(field.getMessageType(), path + ".")
                            : Stream.empty());
        });
    }
}
