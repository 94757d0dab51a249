/** Owns the record store's background work: checkpoints, purges, merges, cleaning and verification. */
@NullMarked
package io.domicile.storage.segment.job;

import org.jspecify.annotations.NullMarked;
