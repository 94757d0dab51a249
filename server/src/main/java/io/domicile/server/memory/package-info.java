/** Sizes the heap of a process and backs it with huge pages. */
@NullMarked
package io.domicile.server.memory;

import org.jspecify.annotations.NullMarked;
