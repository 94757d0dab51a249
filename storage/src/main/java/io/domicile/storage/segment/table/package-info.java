/** The packed entries of the customer index, outside the heap. Only the shard's thread uses them, and they hold no contents. */
@NullMarked
package io.domicile.storage.segment.table;

import org.jspecify.annotations.NullMarked;
