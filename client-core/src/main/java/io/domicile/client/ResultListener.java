package io.domicile.client;

/**
 * Receives the outcome of a request without a future and without a copy of its values. Exactly one method is called per
 * request. It runs on an I/O thread, or on the caller's if the request is refused at once, and must not block.
 */
public interface ResultListener {
    void handleResult(ResultView result);

    void handleError(DomicileException error);
}
