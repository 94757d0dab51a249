package io.domicile.testing.architecture;

import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import io.domicile.core.state.Customers;
import io.domicile.protocol.wire.Placement;
import io.domicile.storage.RecordStore;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A write that bypassed {@code PartitionApplier} would escape the sequence rule and every subscriber. */
class ApplierRulesTest {
    private static final JavaClasses NODE_CLASSES = new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .importPackages("io.domicile.core", "io.domicile.server");

    /** A backup agent has a store of its own, and a seeder fills the store of a node that has never started. */
    private static final Set<String> OTHER_STORE_WRITERS = Set.of("Repository", "ShardSeeder");

    @ParameterizedTest
    @ValueSource(strings = {"apply", "beginImport", "beginDeltaImport", "removeCustomers"})
    void onlyCustomersWritesToTheStore(String methodName) {
        assertThat(listOtherCallers(RecordStore.class, methodName))
                .filteredOn(caller -> !OTHER_STORE_WRITERS.contains(caller))
                .containsOnly("Customers");
    }

    @Test
    void onlyPlacementTransitionSetsResidence() {
        assertThat(Stream.of("setResidence", "setResidenceValue", "clearResidence")
                        .flatMap(methodName -> listOtherCallers(Placement.Builder.class, methodName)))
                .containsOnly("PlacementTransition");
    }

    @ParameterizedTest
    @ValueSource(strings = {"add", "install"})
    void onlyCustomersUsesAnImport(String methodName) {
        assertThat(listOtherCallers(RecordStore.Import.class, methodName))
                .containsOnly("Customers", "Repository", "ShardSeeder");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "apply",
                "beginImport",
                "beginDeltaImport",
                "addToImport",
                "installImport",
                "tryInstallRepair",
                "adoptDamagedHeader"
            })
    void onlyTheApplierChangesACustomer(String methodName) {
        assertThat(listOtherCallers(Customers.class, methodName)).containsOnly("PartitionApplier");
    }

    @Test
    void onlyTheRewriteOfAPurgeStagesItsRecords() {
        assertThat(listOtherCallers(Customers.class, "stageRewrite")).containsOnly("RecordRewrite");
    }

    /** The range has no open replica, and therefore no applier or subscriber. */
    @Test
    void onlyTheReplicaLifecycleRemovesARange() {
        assertThat(listOtherCallers(Customers.class, "removeRange")).containsOnly("ReplicaLifecycle");
    }

    /** Includes method references, and calls through a subtype of {@code owner}. */
    private static Stream<String> listOtherCallers(Class<?> owner, String methodName) {
        return NODE_CLASSES.stream()
                .filter(caller -> !caller.isEquivalentTo(owner))
                .flatMap(caller -> caller.getCodeUnitAccessesFromSelf().stream())
                .filter(access -> access.getName().equals(methodName)
                        && access.getTargetOwner().isAssignableTo(owner))
                .map(access -> access.getOriginOwner().getSimpleName());
    }
}
