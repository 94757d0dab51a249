/** Owns the in-memory form of records that no checkpoint has saved yet. */
@NullMarked
package io.domicile.storage.segment.memtable;

import org.jspecify.annotations.NullMarked;
