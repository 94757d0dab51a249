/** The commands of the change feed. */
@NullMarked
package io.domicile.cli.feed;

import org.jspecify.annotations.NullMarked;
