package io.domicile.comparison.ycsb;

import io.domicile.client.DomicileClient;
import java.nio.file.Path;
import java.util.List;
import java.util.Properties;
import org.jspecify.annotations.Nullable;
import site.ycsb.DBException;

/** A reference-counted client. YCSB creates one binding per thread, and only a shared client batches their requests. */
final class SharedClient {
    private @Nullable DomicileClient client;
    private int referenceCount;

    synchronized DomicileClient acquireClient(Properties properties) throws DBException {
        if (client == null) {
            client = DomicileClient.builder()
                    .setEndpoints(List.of(
                            getProperty(properties, "domicile.endpoints").split(",")))
                    .setCredentials(
                            Path.of(getProperty(properties, "domicile.ca")),
                            Path.of(getProperty(properties, "domicile.cert")),
                            Path.of(getProperty(properties, "domicile.key")))
                    .build();
        }
        referenceCount++;
        return client;
    }

    synchronized void releaseClient() {
        if (--referenceCount == 0 && client != null) {
            client.close();
            client = null;
        }
    }

    private static String getProperty(Properties properties, String name) throws DBException {
        String value = properties.getProperty(name);
        if (value == null) {
            throw new DBException("property " + name + " is not set");
        }
        return value;
    }
}
