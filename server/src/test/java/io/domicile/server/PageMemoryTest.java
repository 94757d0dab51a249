package io.domicile.server;

import static io.domicile.server.RunningCluster.parseBody;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.client.BlockingClient;
import io.domicile.client.Contents;
import io.domicile.protocol.Limits;
import io.domicile.server.admin.AdminRequest;
import io.domicile.server.json.StrictJson;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** A page counts toward its user's memory while it waits for the common pool, which encodes it. */
class PageMemoryTest extends ClusterFixture {
    private static final String PATH = "/v1/customers/eu:ada/changes";

    /** A user has at most 192 MiB in a heap of 2 GiB. */
    private static final int MAX_REQUEST_COUNT = 100;

    @Test
    void refusesPagesBeyondTheBudgetWhileTheEncodersAreBusy() throws Exception {
        nodes.startJurisdictions("eu");
        String order = new String(StrictJson.encode(new AdminRequest.ConfigureFeed(900)), UTF_8);
        parseBody(200, nodes.sendRequest("eu-operator", "POST", "/v1/admin", order));
        BlockingClient client = nodes.openClient("eu-app").asBlocking();
        client.createCustomer("eu:ada", "eu-1");
        do {
            client.put("eu:ada", "document", Contents.copyOf(new byte[Limits.MAX_VALUE_BYTES]));
        } while (nodes.sendRequest("eu-feed", "GET", PATH, "").body().length() < Limits.MAX_VALUE_BYTES);
        Semaphore poolRelease = new Semaphore(0);
        int threadCount = ForkJoinPool.getCommonPoolParallelism();
        BlockingQueue<String> refusals = new LinkedBlockingQueue<>();
        String refusal = null;

        try (ExecutorService readers = Executors.newCachedThreadPool()) {
            try {
                for (int index = 0; index < threadCount; index++) {
                    ForkJoinPool.commonPool().execute(poolRelease::acquireUninterruptibly);
                }
                for (int count = 0; count < MAX_REQUEST_COUNT && refusal == null; count++) {
                    readers.submit(() -> {
                        String body =
                                nodes.sendRequest("eu-feed", "GET", PATH, "").body();
                        return body.contains("too many unfinished batches or pages") && refusals.add(body);
                    });
                    refusal = refusals.poll(count < MAX_REQUEST_COUNT - 1 ? 100 : 30_000, TimeUnit.MILLISECONDS);
                }
            } finally {
                poolRelease.release(threadCount);
            }
        }

        assertThat(refusal).contains("overloaded");
        parseBody(200, nodes.sendRequest("eu-feed", "GET", PATH, ""));
    }
}
