package io.domicile.server.net;

import io.domicile.protocol.codec.RequestView;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.stream.Stream;

/** Decodes the next requests of several sessions, and passes them to the shard together. It is reusable. */
final class RequestBatch {
    private static final int REQUESTS_PER_TURN = 16;

    /** The records of this many requests fit the CPU's cache, and more requests would overlap no more misses. */
    private static final int MAX_REQUESTS = 2 * REQUESTS_PER_TURN;

    private final ShardInput shard;
    private final List<RequestView> views =
            Stream.generate(RequestView::new).limit(MAX_REQUESTS).toList();
    private final List<RequestView> requests = new ArrayList<>(MAX_REQUESTS);
    private final List<ClientSession> sessionsByRequest = new ArrayList<>(MAX_REQUESTS);
    private final List<ClientSession> sessions = new ArrayList<>(MAX_REQUESTS);
    private final Runnable submitter = this::submitRequests;
    private long startMillis;

    RequestBatch(ShardInput shard) {
        this.shard = shard;
    }

    /** Gives the first sessions of {@code runQueue} one turn each. */
    void runSessions(Queue<ClientSession> runQueue, long nowMillis) {
        startMillis = nowMillis;
        while (requests.size() < MAX_REQUESTS && !runQueue.isEmpty()) {
            addSession(runQueue.remove());
        }
        shard.receiveBatch(requests, submitter);
        while (!requests.isEmpty()) {
            requests.removeLast().clear();
        }
        for (int index = 0; index < sessions.size(); index++) {
            sessions.get(index).finishBatch();
        }
        sessionsByRequest.clear();
        sessions.clear();
    }

    private void addSession(ClientSession session) {
        sessions.add(session);
        int endIndex = Math.min(requests.size() + REQUESTS_PER_TURN, MAX_REQUESTS);
        for (int index = requests.size(); index < endIndex && session.tryDecodeRequest(views.get(index)); index++) {
            requests.add(views.get(index));
            sessionsByRequest.add(session);
        }
    }

    private void submitRequests() {
        for (int index = 0; index < requests.size(); index++) {
            sessionsByRequest.get(index).submitRequest(requests.get(index), startMillis);
        }
    }
}
