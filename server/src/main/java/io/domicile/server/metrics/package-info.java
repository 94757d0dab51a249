/** Health, readiness, Prometheus metrics and logging. None of them holds contents. */
@NullMarked
package io.domicile.server.metrics;

import org.jspecify.annotations.NullMarked;
