/** Divides the memory of a process, sizes its heap and backs that with huge pages. */
@NullMarked
package io.domicile.server.memory;

import org.jspecify.annotations.NullMarked;
