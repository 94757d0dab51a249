/** Paces a shard's background work, so that it leaves CPU time and the disk to requests. */
@NullMarked
package io.domicile.storage.schedule;

import org.jspecify.annotations.NullMarked;
