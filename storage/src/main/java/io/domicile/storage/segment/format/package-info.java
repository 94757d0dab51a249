/** Owns the sizes and the encodings of the record store. It does no I/O. */
@NullMarked
package io.domicile.storage.segment.format;

import org.jspecify.annotations.NullMarked;
