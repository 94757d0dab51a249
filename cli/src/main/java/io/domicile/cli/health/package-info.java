/** Summarizes the reports of a jurisdiction's shards: whether it serves, and whether it survives a region loss. */
@NullMarked
package io.domicile.cli.health;

import org.jspecify.annotations.NullMarked;
