/** Owns the reading, merging and writing of sorted runs. */
@NullMarked
package io.domicile.storage.segment.run;

import org.jspecify.annotations.NullMarked;
