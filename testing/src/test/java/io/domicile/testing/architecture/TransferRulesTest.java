package io.domicile.testing.architecture;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import io.domicile.cli.transfer.ConditionalPuts;
import java.util.List;
import org.junit.jupiter.api.Test;

class TransferRulesTest {
    /** The network can delay an unconditional write until a later command has written the same record. */
    @Test
    void classesThatWriteRecordsServeConditionalPuts() {
        classes()
                .that(DescribedPredicate.describe(
                        "call a method of a client that can write records", TransferRulesTest::writesRecords))
                .should()
                .implement(ConditionalPuts.RecordAccess.class)
                .check(new ClassFileImporter()
                        .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
                        .importPackagesOf(ConditionalPuts.class));
    }

    private static boolean writesRecords(JavaClass javaClass) {
        return javaClass.getMethodCallsFromSelf().stream()
                .anyMatch(call -> (call.getTargetOwner().getSimpleName().endsWith("Client")
                                && List.of("transact", "put").contains(call.getName()))
                        || call.getName().equals("transactInImport"));
    }
}
