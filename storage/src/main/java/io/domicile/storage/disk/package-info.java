/** Owns access to files and background threads, behind interfaces that a deterministic simulator can implement. */
@NullMarked
package io.domicile.storage.disk;

import org.jspecify.annotations.NullMarked;
