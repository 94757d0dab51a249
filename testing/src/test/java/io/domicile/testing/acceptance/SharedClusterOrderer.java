package io.domicile.testing.acceptance;

import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.ClassOrderer;
import org.junit.jupiter.api.ClassOrdererContext;

/**
 * Runs the classes that share a cluster last, so that its nodes take no CPU time from the tests with their own. Among
 * them, those that replace nodes and disks follow those that expect the original ones.
 */
public final class SharedClusterOrderer implements ClassOrderer {
    private static final List<Class<?>> SHARING_CLASSES = List.of(
            ConsoleIT.class,
            HealthyClusterIT.class,
            GeneratedClientIT.class,
            BenchIT.class,
            SeveralGeneratorsIT.class,
            TransferIT.class,
            TransactionsIT.class,
            EmbeddedClientIT.class,
            OutageIT.class,
            MembershipIT.class,
            RepairIT.class,
            ImportExportIT.class,
            ConditionalPutsIT.class,
            BulkMoveIT.class,
            NodeCapacityIT.class,
            ConcurrentExportIT.class,
            ProxiedKeyIT.class,
            KeepHomeIT.class,
            RolesIT.class,
            DocumentationIT.class);

    @Override
    public void orderClasses(ClassOrdererContext context) {
        context.getClassDescriptors()
                .sort(Comparator.comparingInt(descriptor -> SHARING_CLASSES.indexOf(descriptor.getTestClass())));
    }

    static boolean isSharingClass(Class<?> testClass) {
        return SHARING_CLASSES.contains(testClass);
    }
}
