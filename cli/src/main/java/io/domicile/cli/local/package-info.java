/** Runs a cluster as separate processes on loopback, and injects faults into them. */
@NullMarked
package io.domicile.cli.local;

import org.jspecify.annotations.NullMarked;
