/** Owns the data directory of a node: its label, its lock, and whether its files can be trusted. */
@NullMarked
package io.domicile.storage.directory;

import org.jspecify.annotations.NullMarked;
