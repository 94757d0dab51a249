/** Owns what the record store keeps in memory per customer: its header, extents and pending changes. */
@NullMarked
package io.domicile.storage.segment.index;

import org.jspecify.annotations.NullMarked;
