package io.domicile.bench;

/** Receives progress, about one line every two seconds. Calls come from several threads. */
@FunctionalInterface
public interface ProgressListener {
    void reportProgress(String line);
}
