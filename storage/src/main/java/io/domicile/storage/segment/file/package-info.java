/** Owns the record store's files: their allocation, appends, commits and overwriting. */
@NullMarked
package io.domicile.storage.segment.file;

import org.jspecify.annotations.NullMarked;
