package io.domicile.testing.architecture;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import io.domicile.core.Shard;
import io.domicile.core.host.Host;
import java.time.Instant;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import org.junit.jupiter.api.Test;

/** The simulator's results hold for the server only if the core gets time, randomness and I/O from its host. */
class CoreRulesTest {
    private static final JavaClasses CORE = new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .importPackages("io.domicile.core");

    @Test
    void usesNoThreadSocketOrFile() {
        noClasses()
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage("java.net..", "java.nio.channels..", "java.nio.file..", "io.netty..")
                .orShould()
                .dependOnClassesThat()
                .areAssignableTo(Thread.class)
                .orShould()
                .dependOnClassesThat()
                .areAssignableTo(Executor.class)
                .check(CORE);
    }

    /** Every other class names the devices that it uses in its constructor. */
    @Test
    void onlyShardReceivesWholeHost() {
        noClasses()
                .that()
                .doNotBelongToAnyOf(Shard.class, Host.class)
                .and()
                .doNotHaveFullyQualifiedName("io.domicile.core.ShardComponents")
                .should()
                .dependOnClassesThat()
                .belongToAnyOf(Host.class)
                .check(CORE);
    }

    @Test
    void usesNoSystemClockOrUnseededRandomness() {
        noClasses()
                .should()
                .callMethod(System.class, "nanoTime")
                .orShould()
                .callMethod(System.class, "currentTimeMillis")
                .orShould()
                .callMethod(Instant.class, "now")
                .orShould()
                .callMethod(Math.class, "random")
                .orShould()
                .callMethod(ThreadLocalRandom.class, "current")
                .orShould()
                .callConstructor(Random.class)
                .orShould()
                .callConstructor(SplittableRandom.class)
                .check(CORE);
    }
}
