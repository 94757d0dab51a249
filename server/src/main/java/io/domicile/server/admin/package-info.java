/** The admin API of a node: the health of its jurisdiction, changes of the map with their checks, and disk retirements. */
@NullMarked
package io.domicile.server.admin;

import org.jspecify.annotations.NullMarked;
