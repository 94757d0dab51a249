package io.domicile.testing.architecture;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import io.domicile.cli.transfer.ConditionalPuts;
import io.domicile.cli.transfer.ImportRun;
import java.util.List;
import org.junit.jupiter.api.Test;

class TransferRulesTest {
    /** The network can delay an unconditional write until a later command has written the same record. */
    @Test
    void classesThatWriteRecordsUseConditionalPuts() {
        classes()
                .that(DescribedPredicate.describe(
                        "call transact or put of a client, or get a sender of ImportRun",
                        TransferRulesTest::writesRecords))
                .should()
                .callMethod(
                        ConditionalPuts.class,
                        "writeRecords",
                        ConditionalPuts.TransactionSender.class,
                        List.class,
                        List.class)
                .check(new ClassFileImporter()
                        .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
                        .importPackagesOf(ConditionalPuts.class));
    }

    private static boolean writesRecords(JavaClass javaClass) {
        return javaClass.getMethodCallsFromSelf().stream()
                .anyMatch(call -> (call.getTargetOwner().getSimpleName().endsWith("Client")
                                && List.of("transact", "put").contains(call.getName()))
                        || (call.getTargetOwner().isEquivalentTo(ImportRun.class)
                                && call.getName().equals("createSender"))
                        || (call.getName().equals("transactInImport") && !javaClass.isEquivalentTo(ImportRun.class)));
    }
}
