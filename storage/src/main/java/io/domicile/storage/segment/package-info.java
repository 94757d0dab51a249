/**
 * Opens and assembles the customer-clustered record store, whose parts are the subpackages.
 *
 * <p>All background work is a sequence of steps, one at a time (see {@code Pipeline}). State that reads depend on
 * changes only on the shard's thread. All other state belongs to the running step, or to the shard's thread between
 * steps. {@code docs/storage.md} describes the files.
 */
@NullMarked
package io.domicile.storage.segment;

import org.jspecify.annotations.NullMarked;
