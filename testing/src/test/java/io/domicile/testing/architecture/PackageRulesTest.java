package io.domicile.testing.architecture;

import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.library.dependencies.SliceAssignment;
import com.tngtech.archunit.library.dependencies.SliceIdentifier;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Packages depend downward only. Maven already forbids cycles between modules. */
class PackageRulesTest {
    @ParameterizedTest
    @ValueSource(strings = {"protocol", "transport", "client", "storage", "core", "server", "bench", "cli", "testing"})
    void hasNoPackageCycle(String module) {
        JavaClasses classes = new ClassFileImporter()
                .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
                .withImportOption(location -> !location.contains("-tests.jar"))
                .importPackages("io.domicile." + module);
        assertThat(classes).isNotEmpty();
        slices().matching("io.domicile.(**)").should().beFreeOfCycles().check(classes);
    }

    /** A nested class counts as a part of its top-level class. */
    @ParameterizedTest
    @ValueSource(strings = {"state", "replica", "routing", "command"})
    void hasNoClassCycle(String corePackage) {
        JavaClasses classes = new ClassFileImporter()
                .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
                .importPackages("io.domicile.core." + corePackage);
        assertThat(classes).isNotEmpty();
        slices().assignedFrom(new TopLevelClasses()).should().beFreeOfCycles().check(classes);
    }

    private static final class TopLevelClasses implements SliceAssignment {
        @Override
        public SliceIdentifier getIdentifierOf(JavaClass javaClass) {
            return SliceIdentifier.of(javaClass.getName().replaceFirst("\\$.*", ""));
        }

        @Override
        public String getDescription() {
            return "top-level classes";
        }
    }
}
