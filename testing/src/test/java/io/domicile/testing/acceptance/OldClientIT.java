package io.domicile.testing.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.reflect.Method;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.platform.commons.support.ReflectionSupport;

/** The Java client of release 0.5.0 works with a cluster of this version. */
class OldClientIT {
    @RegisterExtension
    private static final ClusterExtension CLUSTER = new ClusterExtension("eu=1");

    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(15);

    private final Curl curl = new Curl(CLUSTER, "eu-1", "admin");
    private URLClassLoader loader;
    private AutoCloseable client;

    @BeforeEach
    void openClient() throws IOException, ReflectiveOperationException {
        loader = Release.SIXTH.createClassLoader();
        Object builder = loader.loadClass("io.domicile.client.DomicileClient")
                .getMethod("builder")
                .invoke(null);
        Class<?> builderClass = builder.getClass();
        builderClass
                .getMethod("setEndpoints", List.class)
                .invoke(builder, List.of(CLUSTER.getNodeField("eu-1", "endpoint")));
        builderClass.getMethod("setRequestTimeout", Duration.class).invoke(builder, REQUEST_TIMEOUT);
        builderClass
                .getMethod("setCredentials", Path.class, Path.class, Path.class)
                .invoke(
                        builder,
                        Stream.of("ca", "cert", "key")
                                .map(field -> CLUSTER.getCredentialFile("eu-1", "admin", field))
                                .toArray());
        client = (AutoCloseable) builderClass.getMethod("build").invoke(builder);
    }

    @AfterEach
    void closeClient() throws Exception {
        client.close();
        loader.close();
    }

    @Test
    void getsDefiniteErrorForErasureUnderHold() {
        curl.createCustomer("eu:held");
        CLUSTER.runUntilSuccess("customer hold add eu:held case-17");

        Throwable error = catchCallError("eraseCustomer", "eu:held");

        assertThat(error.getClass().getSimpleName()).isEqualTo("DomicileException");
        assertThat(error).hasFieldOrPropertyWithValue("retryable", false).hasMessageContaining("legal hold");
    }

    @Test
    void reportsCustomerInAddedJurisdiction(@TempDir Path directory) throws IOException {
        curl.createCustomer("eu:moved");
        ClusterExtension.waitUntil(
                "the client locates the customer", () -> catchCallError("locate", "eu:moved") == null);
        Path topologyFile = NewJurisdictionIT.writeTopologyFile(directory, "uk");
        CLUSTER.runUntilSuccess("jurisdiction add --topology=" + topologyFile);
        CLUSTER.runLocal("kill", "eu");
        CLUSTER.startAllNodes();
        CLUSTER.runUntilSuccess("jurisdiction enable uk");
        curl.moveCustomer("eu:moved", "uk-2");

        AtomicReference<Throwable> error = new AtomicReference<>();
        ClusterExtension.waitUntil(
                "locate gets an answer",
                () -> !String.valueOf(error.updateAndGet(_ -> catchCallError("locate", "eu:moved")))
                        .matches(".*: (unavailable|overloaded|moving): .*"));

        assertThat(error.get())
                .matches(each -> each == null || each.getClass().getSimpleName().equals("DomicileException"));
    }

    /** Returns null if the call succeeds. */
    private Throwable catchCallError(String methodName, String customerId) {
        Method method = ReflectionSupport.findMethod(client.getClass(), methodName, String.class)
                .orElseThrow();
        CompletableFuture<?> call = (CompletableFuture<?>) ReflectionSupport.invokeMethod(method, client, customerId);
        return call.handle((_, error) -> error instanceof CompletionException ? error.getCause() : error)
                .join();
    }
}
