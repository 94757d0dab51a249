package io.domicile.testing.architecture;

import static com.tngtech.archunit.core.domain.JavaCall.Predicates.target;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.equivalentTo;
import static com.tngtech.archunit.core.domain.properties.HasName.Predicates.nameMatching;
import static com.tngtech.archunit.core.domain.properties.HasOwner.Predicates.With.owner;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import io.domicile.core.command.ChangeProposer;
import io.domicile.core.command.CommandEvaluator;
import io.domicile.core.host.Responder;
import io.domicile.core.routing.OwnedCustomer;
import org.junit.jupiter.api.Test;

/** An evaluator only describes the effects of a command, so an exception before its proposal leaves none. */
class CommandRulesTest {
    private static final JavaClasses CORE = new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .importPackages("io.domicile.core");

    @Test
    void proposesOnlyThroughChangeProposer() {
        noClasses()
                .that()
                .resideInAnyPackage("..core.command", "..core.request", "..core.result", "..core.transaction")
                .and()
                .doNotBelongToAnyOf(ChangeProposer.class)
                .should()
                .callMethodWhere(target(owner(equivalentTo(OwnedCustomer.class)))
                        .and(target(nameMatching("propose|awaitPending"))))
                .check(CORE);
    }

    @Test
    void keepsResponderFromEvaluators() {
        noClasses()
                .that()
                .areAssignableTo(CommandEvaluator.class)
                .should()
                .dependOnClassesThat()
                .areAssignableTo(Responder.class)
                .check(CORE);
    }
}
