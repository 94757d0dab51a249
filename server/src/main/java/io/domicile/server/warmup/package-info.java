/** Runs the request path on synthetic data, so that a restarted node has compiled it before it leads. */
@NullMarked
package io.domicile.server.warmup;

import org.jspecify.annotations.NullMarked;
