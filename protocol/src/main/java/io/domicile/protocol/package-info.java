/** Value types, limits and the cluster topology that every module shares. */
@NullMarked
package io.domicile.protocol;

import org.jspecify.annotations.NullMarked;
