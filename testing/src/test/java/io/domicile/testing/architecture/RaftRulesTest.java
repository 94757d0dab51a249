package io.domicile.testing.architecture;

import static com.tngtech.archunit.core.domain.JavaClass.Predicates.belongToAnyOf;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.core.domain.properties.HasName.Predicates.nameMatching;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.fields;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaModifier;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.library.dependencies.SliceAssignment;
import com.tngtech.archunit.library.dependencies.SliceIdentifier;
import io.domicile.protocol.Topology;
import io.domicile.protocol.codec.Slice;
import org.junit.jupiter.api.Test;

/** Raft is a library: it knows neither the shard nor what its entries carry, and its classes are layered. */
class RaftRulesTest {
    private static final String RAFT_PACKAGE = "io.domicile.core.raft";
    private static final JavaClasses RAFT = new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .importPackages(RAFT_PACKAGE);

    /** Raft's own messages and records, and their envelopes. {@code Entry} is absent, since it holds the payload. */
    private static final String WIRE_TYPES =
            "PeerMessage|Append(Reply)?(OrBuilder)?|VoteRequest|VoteReply|TimeoutNow|Empty"
                    + "|TermEnd|TermReply|Heartbeat|HeartbeatReply|Claim|ClaimReply|HardState|Trust|LogBase|Membership|Voter|Holder";

    @Test
    void dependsOnlyOnTimeAndItsOwnMessages() {
        classes()
                .should()
                .onlyDependOnClassesThat(
                        resideInAnyPackage(RAFT_PACKAGE, "io.domicile.core.time", "java..", "org.jspecify..")
                                .or(belongToAnyOf(Topology.Replica.class, Slice.class))
                                .or(nameMatching("io\\.domicile\\.protocol\\.wire\\.(" + WIRE_TYPES + ")(\\$.*)?")))
                .check(RAFT);
    }

    @Test
    void hasNoCycleBetweenClasses() {
        slices().assignedFrom(new TopLevelClasses()).should().beFreeOfCycles().check(RAFT);
    }

    @Test
    void exposesNoInstanceField() {
        fields().that()
                .areNotStatic()
                .and()
                .doNotHaveModifier(JavaModifier.SYNTHETIC)
                .should()
                .bePrivate()
                .check(RAFT);
    }

    private static final class TopLevelClasses implements SliceAssignment {
        @Override
        public SliceIdentifier getIdentifierOf(JavaClass javaClass) {
            return javaClass.getPackageName().equals(RAFT_PACKAGE)
                    ? SliceIdentifier.of(
                            javaClass.getBaseComponentType().getName().replaceFirst("\\$.*", ""))
                    : SliceIdentifier.ignore();
        }

        @Override
        public String getDescription() {
            return "top-level classes";
        }
    }
}
