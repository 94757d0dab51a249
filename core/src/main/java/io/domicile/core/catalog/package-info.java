/**
 * The map of a jurisdiction: its records in the catalog, the operator's edits, and the balancer that moves replicas.
 * Nothing on the request path depends on this package.
 */
@NullMarked
package io.domicile.core.catalog;

import org.jspecify.annotations.NullMarked;
