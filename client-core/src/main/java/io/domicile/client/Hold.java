package io.domicile.client;

/**
 * A legal hold, which forbids the erasure and the purge of a customer, and moves with it.
 *
 * @param name up to 128 bytes of UTF-8
 * @param blocksMove whether it also forbids a move to another jurisdiction
 */
public record Hold(String name, boolean blocksMove) {
    /** Omits the name, which is contents. */
    @Override
    public String toString() {
        return "Hold[blocksMove=" + blocksMove + "]";
    }
}
